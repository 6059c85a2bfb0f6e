# A hopeless call is refused late

**How it showed.** The review of `98c567c` had two tests [put back as they first were](../strict-tests.md). An idle core is sent 400 calls of 100 µs with a timeout of 20 ms.
The 201 that it cannot serve are `Busy` after 17.55 ms, where they once were in 100 µs. A large request that could not start in time sent its prefix two or three times,
as probes, where it once sent it once. No call times out or runs wrongly, but its caller loses the time in which it could have gone elsewhere.

**Who found it.** The review of `98c567c`.

**Cause.** A host that is not in a lasting overload believes its forecast only when an eighth of the timeout is left. Forecasts that were wrong
once [cost bursts that could be served](../bursts.md). A probe carried bytes in case they could save a grant, which only a whole request can.

**Fix.** The probe of a barred request now carries bytes only if they are all of it.

For the late refusal two fixes were tried, on the 1,800 simulated rounds of bursts that can be served:

| a host refuses at once | rounds with a hole |
|---|---|
| only under load, as it was | 115 |
| on every forecast | 144 |
| if the line would be too long even at the least that a run of the method has ever taken, once it has had 31 | 114, but seeds 117, 144 and 531 have holes, and are whole without it |

The second tells a known cost from a guess as well as the past can, and it still refuses what is served today. No rule can do better. The test wants the refusals before the first call of the burst has ended.
Until then, 400 calls that will take 100 µs each look just like 400 of the same method that will take 10, and those can all be served. One promise has to yield, and at first we kept the late refusal.

The second [now ships](../levels.md#forecasts), in place of the first and not beside it. With the other changes there, 44 of the first 600 rounds have a hole, where 49 had.

**Test.** `what_a_burst_has_beyond_its_deadline_is_refused_at_once` and `a_hopeless_request_costs_the_link_no_more_than_its_prefix`.

**Cost.** None that we could measure: 115 of those rounds have a hole, where 118 had.
