# Some calls of an overload time out, where they could be refused

This is open.

**How it showed.** In the first 0.2 s of five times `peak` on a simulated server, 9,661 of 600,278 calls time out. On real cores up to 6 in 1,000 do when the caller's own are full.

**Cause.** Not traced for each. A call that has been announced ends as `Timeout` unless its refusal comes in time, even if it was deferred and never granted.

**Fix.** None has been tried. The plan is to end a call as `Busy` wherever its caller can tell that it never ran.

**Test.** `what_an_overload_cannot_serve_is_refused_and_does_not_time_out`.
