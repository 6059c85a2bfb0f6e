# A restore believes an old map

**How it showed.** `restore --replace` was given a copy of the map that lacked a small server. It deleted the cache's 40 keys, wrote about 200 of its own 300, and failed after a minute. And it panicked if its cache was added while it read the file.

**Who found it.** A model that tested the operator's tools of `d64d0235`.

**Cause.** It asked for room only where its own map put the cache. The panic came with the second reading of the map in `17b5aa85`, since the keys had been counted by the shards of the first.

**Fix.** It deletes nothing if any server has a later map, and stops if its two readings differ on a cache's shards. The check that other commands make would not do, since it passes while etcd is down.

**Test.** `a_restore_with_an_old_map_deletes_nothing`.

**Cost.** A restore that begins just as the map changes must be run again.
