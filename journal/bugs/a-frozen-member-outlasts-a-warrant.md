# A frozen member of etcd outlasts a warrant

**How it showed.** A pair served on etcd's word alone. In 6 of 9 pauses of one member of three, it stopped for about a second.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** A call waits 3 s for a member, and a warrant has 1.8 s left when the next is asked for.

**Fix.** After 600 ms, the next member is asked beside the first.

**What was weighed.** A shorter wait for each member would give no warrant at all from an etcd that is slow.

**Test.** `a_silent_member_of_etcd_does_not_outlast_a_warrant`.

**Cost.** A thread for each reading. An etcd that is only slow gets a second call, and perhaps a login, from each server that wants a warrant.
