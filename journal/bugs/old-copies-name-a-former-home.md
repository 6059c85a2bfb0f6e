# Old copies name a former home

**How it showed.** All folders were copied, the map changed, and `use-etcd` moved it. The manual's steps then could not put the copies back: `use-etcd` said that etcd had a later version, although the one that it was given was empty.

**Who found it.** A model that tested the operator's tools, on real processes.

**Cause.** The copy's `last.toml` names the former home, which is closed and still has its last map. That is just how an interrupted move looks, so the command rightly carries that map over.

**Fix.** The steps now delete the map in the former home too.

**Test.** None runs those steps. `a_home_that_was_empty_when_the_map_left_is_not_refilled` moves a map out of a home that was emptied in that way.
A script followed the steps on real processes, twice each: after a move to another key, after one to another etcd, with two servers added since the copies, and with an outage since. All eight gave 200 of 200 keys. With the old step 3, `use-etcd` failed as before.

**Cost.** None.
