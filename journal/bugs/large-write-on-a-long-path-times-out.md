# An attempt at a write had 12 ms, however far its server was

**How it showed.** A large write needs several round trips, so beyond about 2.5 ms of round trip its first attempt was always abandoned, and the next went to a follower.

**Who found it.** The review of `98c567c`.

**Cause.** The time was fixed.

**Fix.** An attempt also gets eight of the round trips that [its server's gate](../../docs/control.md#concurrency-limits-for-writes) has measured, or four times an attempt's mean.

**Test.** `a_large_write_on_a_long_path_needs_only_one_attempt`, on a simulated clock. It was not run on a real long path.

**Cost.** On a long path a dead leader is noticed that much later.
