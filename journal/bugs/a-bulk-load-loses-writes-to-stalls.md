# A bulk load loses writes to stalls

**Mended where nothing stalls for most of a timeout, and open where something does.**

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

## The gateway's own queue

On four CPUs that nothing else used, each of nine loads still lost 1 to 97 writes. We traced every slow flush, every slow attempt and the scheduler, beside a real-time thread on each CPU that measured stalls.

**Cause.** At most of the moments of failure no flush took over 10 ms, and no CPU stalled. [The window](../bulk-loads.md) had grown until writes took 10 ms on average, though two at a time took 2, so the rest was a queue of its own making.
For 30 ms at a time the kernel then ran the three servers' engines on one CPU, while the others were a third idle. Attempts took 20 to 35 ms, and a write that had to follow another of its shard had too little time left. The gate refused it, or it timed out.

| window, in writes | mean | 99th percentile | writes over 25 ms | the load took |
|---|---|---|---|---|
| fixed at 2 | 2.1 ms | 5.3 ms | 0 | 35 s |
| fixed at 6 | 3.5 | 6.9 | 5 | 19 |
| fixed at 16 | 6.9 | 15.2 | 56 | 14 |
| fixed at 40 | 11.9 | 28.7 | 677 | 10 |
| aiming at 10 ms, as it was: 32 | 9.8 | 23.8 | 208 | 10 |
| aiming at 4 ms: 12 | 4.2 | 8.5 | 19 | 12 |
| **leaving room for the spread: 14 to 17** | 5.7 to 5.9 | 11.4 to 11.9 | 0 | 12 to 14 |

The last row is of three runs, and the others of one. Aiming at 4 ms would leave a disk whose flush takes 6 with one write at a time.

**Fix.** The window also shrinks while a round's mean, and three times the gap from that to its slowest write, are over the target. That holds only once writes take twice as long as they did alone, so a disk that is uneven whatever its load keeps its window.

**Test.** `a_store_that_at_times_has_a_third_of_its_rate_saves_all_of_the_window_in_time`. With the data in tmpfs, three real loads lost nothing, where one without the fix lost 16.

**Cost.** A load on such CPUs takes about a fifth longer.

**What is left.** On the disk, five loads of seven lost nothing. One lost a write as all three servers' flushes took 28 ms at once. The other lost 200, and was not traced.
Other programs shared that disk. With no oncue on those CPUs, a loop that flushed 4 KB had at least twelve flushes of 43 to 137 ms in 30 s. No write that meets one can be saved within 50 ms.
