# A drain left a write half done

**How it showed.** `drain` returned true while an async write was in the middle of its handler, if its caller had timed out or given up. The
process then exited.

**Who found it.** The review of `98c567c`.

**Cause.** It looked only at the records of requests, and a record goes with its caller.

**Fix.** A drain also waits for every handler that has started.

**Test.** `a_drain_waits_for_a_write_that_has_started_although_its_caller_does_not`.

**Cost.** A handler that never ends now keeps a drain for its whole limit, which is 10 s by default.
