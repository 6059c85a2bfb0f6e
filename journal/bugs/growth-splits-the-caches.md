# With two caches, new servers gave one of them no room

**How it showed.** Three servers were 81% full, beside an empty second cache. After growing to six, three held all of one cache and three all of the other, and writes still got `out of memory`.

**Who found it.** A trial of the manual's steps on `0d5881fc`.

**The cause.** The stewards evened only each server's total of replicas. Among seats that were otherwise alike, they took those of the first cache first.

**The fix.** A new server is filled from all caches in step, and a drained one's caches leave in step. Servers that are then over a tenth from the mean of a cache [level among themselves](../placement.md#balancing-each-cache).

**Tests.** `new_servers_leave_each_within_a_tenth_of_its_part_of_every_cache` and `adding_a_server_again_evens_out_caches_that_lie_apart`.

**The cost.** Levelling makes moves between old servers, and the last new one stays `filling` until they have all begun.
