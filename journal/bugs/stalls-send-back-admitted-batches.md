# Short stalls send back too many admitted calls of a batch

This is open.

**How it shows.** On `narrow` with four real servers, 4 to 6 calls in 10,000 are admitted and then found too late, where the SLO allows 1. They are sent again, and none fails.

    oncue bench workloads/narrow.toml --on cluster --servers 4 --slo-us 10000

**Who found it.** The timings of `5a81cfda`.

**Cause.** [A recall](../runs.md) fills the queue to 625 µs, so a core that stops for 400 µs makes its last calls late.

**Fix.** None is shipped. These are three runs of 3 s each at `7812ba56`, where about 9 are allowed:

| a recall, and a new batch, fill the queue to | admitted, then late | a page's median, µs |
|---|---|---|
| 625 and 560 µs | 41, 50, 58 | 2,911, 3,023, 2,863 |
| 500 and 500 | 21, 10, 35 | 2,863, 2,767, 2,783 |
| 400 and 375 | 1, 0, 5 | 2,767, 2,687, 2,719 |

The last holds, but its sends cost saturated leaves a quarter to a third more CPU. Four open pages gave 483 and 497 a second against 505, and sixteen gave 453 and 472 against 500. `e8e2f9f9` has it only for short bursts.

**Test.** `a_batch_leaves_half_of_the_limit_for_a_stall`.
