# Calls wait in a lasting overload

This is open.

**How it showed.** A test was [put back as it first was](../strict-tests.md). One core is offered twice what it can do, and the second 100 ms are judged.
With every call at the top rank, 706 of 892 refusals took over 100 µs and 282 of 1,108 answers over 1 ms, up to 17.5 ms. It is the same after a second.
With ranks drawn at random every refusal was prompt, but 128 of 915 answers took over 1 ms, and the core could have given 1,000. No call timed out.

**Cause.** Refusing at once is left to the callers' cutoffs, which never shed the top rank, so those calls are deferred as in a burst. For other ranks
the cutoff swings about the capacity: too low and calls queue, too high and the core idles.

**Fix.** None has been tried. The server once refused by itself in a lasting overload, and [that could collapse](../collapse.md).

**Test.** `after_100_ms_of_overload_every_answer_and_every_refusal_is_prompt`.
