# A draining server sent without end to a caller that probed the path

**How it showed.** A simulated drain with one write of 600 ms never ended, even with no loss. The server sent `Leaving` again and again without time passing.

**Who found it.** The model that wrote the tests for [lost answers in a drain](a-drain-loses-answers.md). `0be6ce6b` has the same code. It was not looked for on real processes.

**Cause.** The echo of a probe was packed only once a session had nothing else to say, and the session stayed ready until then. A draining server always has `Leaving` to say.

**Fix.** A draining server packs the echo first.

**Test.** `it_sends_little_to_a_caller_that_probes_the_path`, which hangs without the fix.

**Cost.** None.
