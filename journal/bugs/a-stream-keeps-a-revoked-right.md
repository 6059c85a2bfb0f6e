# An open stream keeps a revoked right, or is denied after it has written

**How it showed.** A handler called `check_access` for each message, and went on writing 10 s after that right was revoked. Where the right was the method's own, an upload that the server had saved ended as `PERMISSION_DENIED`, which says that it has not run.

**Who found it.** Two models that wrote none of the code found one half each.

**Cause.** A stream's context had the rights of its opening call for good. And a caller passed on the denial of a later push or pull as the stream's outcome.

**Fix.** Each push and pull renews the context's rights. That would miss a handler that checks once, at its start, so the stream also ends if it loses any right that it has been granted. Ending it at any loss of rights would have been shorter, and would have ended streams that never used the right.
The caller reports the denial of a write stream that has had its place as `Lost`, since its own credential can be what denies it. A handler's own denial becomes a plain error once it has sent, or has been granted a right to write.

**Test.** `an_open_stream_loses_a_revoked_right_and_a_write_that_has_run_is_not_denied`, `a_stream_needs_its_methods_access_for_as_long_as_it_lasts`.

**Cost.** A stream's `check_access` takes a lock. A write stream that is denied before its handler has started is `Lost` too.
