# A stall of over half of the timeout makes calls time out

Most of this is mended, and the rest is open.

**How it shows.** A simulated server of four cores, about 70% busy, stops for 12 ms in every 150. Of 90,079 calls that have 20 ms, 452 time out and 10,375 are refused. In the first half second of `squalls`, 2.6% time out.

**Who found it.** It was noted with [the levels](../levels.md#what-is-still-wrong), and a model that reviewed the manual's limits listed it.

**Cause.** By that page, the socket's backlog must be read before anything is refused, and a lane that is behind sends refusals only in spare time. Half of the refusals that do arrive take over 19 ms.

**What was tried.** [Keeping the line's order after a stall](a-short-stall-begins-an-overload.md) took `squalls` from 6,359 timeouts to 6,238, which is no gain.

**A trace of each timeout showed another cause.** A refusal's margin grows with the load, which is still near zero as a stall ends. So each deferred request had its last review set for its very deadline, and two thirds of the timeouts were refused then or never.

| change | time out | refused |
|---|---|---|
| none | 452 | 10,375 |
| A review when the whole margin is left | 82 | 10,908 |
| That, and further ones at each half of the rest, **as it ships** | 60 | 10,637 |
| The first review, and a bar sent then | 7 | 18,019 |
| The whole margin for a request that lay long in the socket | 7 | 15,115 |

The last two refuse 85 and 140 more calls for each timeout that they spare, and do not reach none either.

**What is left.** Most of the 60 had last been sent word while they were in line, and were not refused. That looks like a grant which left too little time for the bytes and the answer.

**Test.** `most_refusals_after_a_long_stall_are_in_time` holds the gain. `a_stall_of_over_half_of_the_timeout_makes_no_call_time_out` still fails.

**Cost.** A few more looks at a request in the last eighth of its time.

**A later trace,** when 22 were left, logged every call and every attempt of a write that timed out. Five reads had heard nothing at all from their server, and about a dozen had been granted in their last 700 µs. Most of the writes' attempts ran out within the stall itself. Only the dozen could be spared by a server.
