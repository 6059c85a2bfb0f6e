# Callers that pause before they retry kept an overload up for ever

**How it showed.** In simulation, a flood fell to 120 callers, whose calls all fit in the line. Four seconds later 54,416 calls a second still failed if each paused for 2 ms after a failure, 11,325 at 10 ms and 2,252 at 50.

**Who found it.** A model that reviewed the manual's limits.

**Cause.** The few callers that pass the cutoff fill the core, and the rest look like a flood. A server can tell only by letting them queue. It did so only for a cutoff that took under a ninth of the pages, which callers that pause do not reach.

**Fix.** Every cutoff is tested 10 s after its overload began, or after its last test.

**Options and cost.** A test makes calls late in a true overload. These are the answers that took over 2 ms, of about 94,000, in ten seconds of an even load on one simulated core. None timed out.

| load | before | a test every 2 s, which needs less code | **every 10 s** |
|---|---|---|---|
| 130% | 180 | 6,108 | 1,443 |
| 200% | 264 | 2,943 | 739 |
| 500% | 1,234 | 4,296 | 1,760 |

At 105% it is 2,419 against 26. Up to 138 refusals of a test came late, where none did.

**Test.** `callers_that_pause_before_they_try_again_do_not_keep_an_overload_up`.
