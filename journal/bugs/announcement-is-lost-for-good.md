# A host whose key was deleted or overwritten stays unlisted

**How it showed.** After `announcement = names.announce(..)?`, or `etcdctl del --prefix`, no caller found a healthy host until it restarted.

**Who found it.** The review of `98c567c`.

**Cause.** A host renewed its lease and never looked at its key. And a withdrawal overwrote whatever was there, the next announcement included.

**Fix.** Each renewal reads the key, and writes it again unless it is sound. A withdrawal is a transaction on its own lease. A lease is noted before it is used, so a write that timed out and was applied is renewed too.

**Test.** `a_host_that_replaces_its_announcement_stays_listed`, `a_host_announces_itself_again_when_etcd_is_emptied_of_its_keys`.

**Cost.** One more read of etcd for each renewal, every 2.5 s. Not measured.
