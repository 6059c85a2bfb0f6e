# A bulk load loses writes to stalls

This is open.

**How it showed.** On 32 cores at a load of about 90, eight pipelines of 4,000 values of 4 KB had 2,202 `set`s end as `busy` or `timeout`, and 1,372, 1,011 and 494 with the data in tmpfs. The load on the disk took about a minute.
Before [the window](../bulk-loads.md), 10,000 to 29,000 failed.

**Who found it.** A model that tried oncue as an operator of memcached would.

**Cause.** It was not traced. Each write has 40 ms, so a stall of a disk or a thread fails whatever is in flight. A shard that then leaves a probe unanswered for 10 ms counts as dead, and what was waiting in the socket for it is refused at once.
That is probably why `busy` is far more common than `timeout`.

**Fix.** None that keeps the 50 ms. `d7e37e3b` let a load's writes wait 2 s, and lost none on the same machine.

**Test.** `eight_loaders_have_every_write_saved_with_the_default_timeout`.
