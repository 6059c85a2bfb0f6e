# A few slow calls raised the forecast of cheap ones

**How it showed.** One method on two cores had 20 pages a second of 200 calls of 2 µs, and 3 of 20 calls of 3 ms. Of 12,000 cheap calls, 956 to 1,635 were not answered, where 180 to 559 had been. Hundreds were `Busy` when no slow call was open.

**Who found it.** A tester who tried to break [the fix for a method that turns slow](method-that-turns-slow-takes-every-core.md), `eea7786`, on real processes.

**Cause.** That fix raised the mean cost within 20 runs, and it fell as slowly as ever. The mean has two uses: it says whether a turn is long, which was what had to be quick, and it forecasts the queue.
So the next cheap page was forecast at far over its timeout.

**Fix.** The mean is learned as it was before that fix. A count of long runs in a row now holds a method back, has no part in the cost of a queue, and ends with the first short run.

Five runs of the tester's case, in turn, on a busy machine:

| | `28299fc` | with `eea7786` | now |
|---|---|---|---|
| cheap calls not answered | 84 to 1,578, median 492 | 1,138 to 3,579, median 2,487 | 168 to 1,245, median 434 |
| runs with a `Busy` on an idle host | 3 | 5 | 2 |

What is left is [older, and open](cheap-calls-are-refused-after-slow-ones.md).

**Test.** `a_short_run_of_slow_calls_does_not_make_the_next_cheap_page_look_hopeless`. `a_cheap_method_that_turns_slow_is_soon_known_to_be_long` now looks at the queue that a call is put in, and not at the mean.

**Cost.** The forecast for a method that has turned slow for good rises as slowly as it did before `eea7786`. Until it has, calls are let in that must be sent back.
