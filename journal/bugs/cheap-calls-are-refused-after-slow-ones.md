# Cheap calls are refused after many slow ones of the same method

**How it showed.** One method on two cores had 20 pages a second of 200 calls of 2 µs, and once a second 40 calls of 10 ms. In some runs most of a cheap page was `Busy` though the last slow call had ended, up to about 200 ms before.
`28299fc` does it too. On a busy machine 20 calls of 3 ms can be enough.

**Who found it.** A tester, along with [a fix that made it far likelier](slow-calls-raised-the-forecast-of-cheap-ones.md), which is mended.

**Cause.** By reading, and not traced: a method has one mean cost, which falls by a 32nd for each run. The next cheap page is forecast at the slow calls' cost, and the load, which those calls and that forecast have raised, has the forecast believed.

**Fix.** Outside an overload, [a mean cost no longer refuses anything](../levels.md#forecasts), and a cost is learned afresh once it has turned quick.

Earlier we had tried only the second half: learning the cost afresh after 16 runs in a row of under an eighth of the mean. That passes the test, and does not mend the bug, so it was taken out. Eight runs each of the case above, in turn, on real processes:

| | as it ships | with that |
|---|---|---|
| cheap calls not answered, of 12,000, most of them beside slow ones | 1,005 to 1,588 | 983 to 1,548 |
| runs with a `Busy` on an idle host | 2 | 3 |
| such refusals in all | 118 | 641 |

Nearly all of those were of the first page after the slow calls. By reading, that is forecast before any of it has run, and its calls keep the cost that they came with. The first half is for that. Slow calls that overload their service can still get cheap ones refused, until that overload ends.

**Test.** `a_long_run_of_slow_calls_is_soon_forgotten_once_cheap_ones_run_again` and `the_least_wait_goes_by_the_quickest_run_once_there_have_been_enough` show the forecasts, and `an_idle_host_refuses_nothing_on_a_forecast_that_proves_wrong` their use.
