# Short stalls send back too many admitted calls of a batch

This is open.

**How it shows.** On `narrow` with four real servers, 1 to 6 calls in 10,000 are admitted and then found too late, where the SLO allows 1. They are sent again, and none fails.

    oncue bench workloads/narrow.toml --on cluster --servers 4 --slo-us 10000

**Who found it.** The timings of `5a81cfda`.

**Cause.** [A recall](../runs.md) fills the queue to 625 µs, so a core that stops for 400 µs makes its last calls late.

**Fix.** None is shipped. These are three runs of 3 s each at `7812ba56`, where about 9 are allowed:

| a recall, and a new batch, fill the queue to | admitted, then late | a page's median, µs |
|---|---|---|
| 625 and 560 µs | 41, 50, 58 | 2,911, 3,023, 2,863 |
| 500 and 500 | 21, 10, 35 | 2,863, 2,767, 2,783 |
| 400 and 375 | 1, 0, 5 | 2,767, 2,687, 2,719 |

The last holds, but its sends cost saturated leaves a quarter to a third more CPU. Four open pages gave 483 and 497 a second against 505, and sixteen gave 453 and 472 against 500. `e8e2f9f9` has it only for short bursts, and was not timed.

**Test.** `a_batch_leaves_half_of_the_limit_for_a_stall`.

**Tried since.** Four simulated servers of four cores ran `narrow` at a quarter of its rate, and stopped for 550 µs in every 7 ms. Of 116,100 calls, 778 were admitted and then late.
With recalls of 400 µs in bursts of under 5 ms it was 590, and with new batches of 375 µs as well it was 629. That passes the test, so the test alone does not show a mend.
It also fails `a_lone_call_passes_a_long_page`, `runs_that_a_stall_has_made_late_wait_behind_one_read_and_run_once` and `answers_do_not_wait_long_for_a_read_of_their_batch_that_is_stuck`, and is not shipped.
