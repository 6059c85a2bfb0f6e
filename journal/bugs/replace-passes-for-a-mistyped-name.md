# `replace` passes for a mistyped name

**This bug is open.**

**How it shows.** `oncue cluster replace so s3=ADDRESS`, for `s0`, exits with 0 if s3 is in the map already. s0 keeps its replicas. The command once said "so is out of the map; stop it". It now says that nothing was changed, but a script sees only the status.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** A finished `replace` may be run again, and must pass. By then the old server has left the map without a trace, so the map cannot tell its name from one that it never had.

**Options.** None was built. To fail in both cases breaks that promise, and `a_change_that_is_undone_meanwhile_fails_and_one_that_is_done_may_be_repeated`. The map could name whom each server replaced, but the release before refuses a field that it does not know, so that needs the next format.

**Test.** `a_server_that_was_never_in_the_map_cannot_be_replaced`, which is expected to fail.
