# `trust` took an old copy of the map

**How it showed.** Each server had its own map file, and a cache had been added since the operator's copy was made. `shard trust --force` took that copy, raised its version past the servers', and said to hand it out. The added cache stopped, and every server that restarted exited.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** The other commands check that no server has read a later version. `trust` and `found` did not.

**Fix.** Both check that before they change the map. A `found` that has nothing to do still passes with any copy, since a program may call it at every start.

**Test.** `no_epoch_is_begun_with_a_copy_of_the_map_that_a_server_has_left_behind`.

**Cost.** None. A copy whose version was raised by hand still passes.
