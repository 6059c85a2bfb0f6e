# A hopeless call is refused late

This is open.

**How it showed.** Two tests were [put back as they first were](../strict-tests.md). An idle core is sent 400 calls of 100 µs with a timeout of 20 ms.
The 201 that it cannot serve are `Busy` after 17.55 ms, where they once were in 100 µs. A large request that cannot start in time sends its prefix two or three times,
as probes, where it once sent it once. No call times out or runs wrongly, but its caller loses the time in which it could have gone elsewhere.

**Cause.** A host that is not in a lasting overload believes its forecast only when an eighth of the timeout is left. Forecasts that were wrong
once [cost bursts that could be served](../bursts.md).

**Fix.** None has been tried. Believing every forecast fails `an_idle_host_refuses_nothing_on_a_forecast_that_proves_wrong`. A fix has to tell a line of calls
whose cost is well known from a guess. A probe could leave out the prefix of a request that it cannot make whole.

**Test.** `what_a_burst_has_beyond_its_deadline_is_refused_at_once`, `a_hopeless_request_costs_the_link_no_more_than_its_prefix`.
