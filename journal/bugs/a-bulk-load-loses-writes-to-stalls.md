# A bulk load loses writes to stalls

This is open.

**How it showed.** On 32 cores at a load of about 90, eight pipelines of 4,000 values of 4 KB had 2,202 `set`s end as `busy` or `timeout`, and 1,372, 1,011 and 494 with the data in tmpfs. The load on the disk took about a minute.
Before [the window](../bulk-loads.md), 10,000 to 29,000 failed.

**Who found it.** A model that tried oncue as an operator of memcached would.

**Cause.** Each write has 40 ms, so a stall of a disk or a thread fails whatever is in flight. A shard that then left a probe unanswered for 10 ms counted as dead, and the rest of the load was refused as fast as it could be read.
With all servers paused once for 100 ms, 9,480 and 10,931 of 32,000 were `busy`, and only 429 and 263 timed out.

**Fix.** The second part is mended: a load stays in its socket while a silence is under 200 ms old. The same pause then failed 317 in one run. In another it failed none, but may have come as the load ended.
Nothing that keeps the 50 ms can save the writes in flight. `d7e37e3b` let them wait 2 s, and lost none.
A gate's [margin for large requests](../flood-timeouts.md) refused about 100 more with no stall at all, and is gone. For some seconds after any timeout, a gate still refuses writes that have waited for one attempt.

**Test.** `eight_loaders_have_every_write_saved_with_the_default_timeout` still fails when the machine stalls. `a_stall_fails_only_the_writes_of_a_bulk_load_that_are_under_way` has the part that is mended.

**Cost.** A shard that has just died delays a bulk load by about 200 ms in place of 40, or by a timeout for each 32 KiB if that is less.
