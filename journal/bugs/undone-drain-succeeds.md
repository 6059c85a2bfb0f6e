# A drain that was undone exited with 0, and a finished change could not be repeated

**How it showed.** Another operator's `add` undid a drain, which printed "s0 is active, with 3 replicas" and succeeded. A second `remove`, and a
`replace` that had finished, failed although each command may be run again.

**Who found it.** The review of `98c567c`.

**Cause.** `add`, `drain` and `replace` all ended on any settled state of the server.

**Fix.** Each waits for its own goal, and fails once the map no longer asks for that. `remove` and `replace` succeed if the map is already as they want it.

**Test.** `a_change_that_is_undone_meanwhile_fails_and_one_that_is_done_may_be_repeated`.

**Cost.** `remove` of a mistyped name succeeds, and says that it was not in the map.
