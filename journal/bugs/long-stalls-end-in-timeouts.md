# A stall of over half of the timeout makes calls time out

This is open.

**How it shows.** A simulated server of four cores, about 70% busy, stops for 12 ms in every 150. Of 90,079 calls that have 20 ms, 452 time out and 10,375 are refused. In the first half second of `squalls`, 2.6% time out.

**Who found it.** It was noted with [the levels](../levels.md#what-is-still-wrong), and a model that reviewed the manual's limits listed it.

**Cause.** By that page, the socket's backlog must be read before anything is refused, and a lane that is behind sends refusals only in spare time. Half of the refusals that do arrive take over 19 ms.

**What was tried.** [Keeping the line's order after a stall](a-short-stall-begins-an-overload.md) took `squalls` from 6,359 timeouts to 6,238, which is no gain.

**Test.** `a_stall_of_over_half_of_the_timeout_makes_no_call_time_out`.
