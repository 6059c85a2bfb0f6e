# Calls waited in a lasting overload

Part of this [is open](#what-is-still-open).

**How it showed.** The review of `98c567c` had a test [put back as it first was](../strict-tests.md). One core is offered twice what it can do, and the second 100 ms are judged.
With every call at the top rank, 706 of 892 refusals took over 100 µs and 282 of 1,108 answers over 1 ms, up to 17.5 ms. It was the same after a second. No call timed out.

**Who found it.** The review of `98c567c` found that the test had been loosened. Its first form then showed the bug.

**Cause.** Refusing at once was left to the callers' cutoffs, which never shed the top rank, so those calls were deferred as in a burst. Prompt ones then passed them until their time was up.

**Fix.** A service whose overload costs it more than one call of the top rank for every eight that it serves is [past shedding](../../docs/control.md#cutoffs), and says `Busy` where it would defer.
It takes calls that are already being lost to begin that, so a load that is served whole never meets it. It holds only while the cores have a queue, and it does not prolong the overload. Callers that tried again at once [could still keep it up](retries-kept-a-service-past-shedding.md), until it was given a hold of its own. The costs below are from before that.
The refusals of brief requests still wait for spare time, which is what ended [the collapse](../collapse.md#only-answers-may-cost-answers).

We first began it at the first lost call, whenever the top rank came faster than it was served. That tripled the refusals of bursts at 80% of the core.

**Test.** `after_100_ms_of_overload_every_answer_and_every_refusal_is_prompt`. `a_burst_of_the_top_rank_that_has_time_waits_for_its_turn_in_an_overload` fails if it needs no losses to begin, and
`callers_of_the_top_rank_that_wait_for_their_answers_are_all_served_again_after_a_flood` if it prolongs the overload.

**Cost.** A short line leaves the core idle between bursts. These are 2 s of calls at random times, all of the top rank, on a simulated core that can answer 20,000:

| offered | answered, before | now | refusals within 100 µs, before | now |
|---|---|---|---|---|
| 80% | all | all | | |
| 100% | 20,056 | 20,056 | none of 219 | the same |
| 110% | 20,045 | 19,872 | none | 34% |
| 200% | 20,158 | 19,967 | 18% | 96% |
| 500% | 20,157 | 20,004 | 76% | 99% |
| 80%, in bursts of 20 | 16,887 | 16,887 | 80% of 193 | the same |
| 110%, in bursts | 19,870 | 18,100 | 85% | 98% |
| 200%, in bursts | 20,157 | 18,610 | 92% | 97% |

Other ranks are as they were. Their refusals are prompt, but the cutoff swings about the capacity: in the test's second 100 ms, 128 of 915 answers take over 1 ms, and the core could give 1,000.

## What is still open

[The one controller](../one-controller.md) counts the top rank by itself, and the first of the two tests below now passes. The second does not.

The promise is `Busy` at once in a lasting overload, for every rank. A review of the limits that the promises had gained found that the fix keeps only part of it. These are on one simulated core, and both tests are expected to fail.

- The top rank is refused at once only past shedding. Calls that come evenly at 110% never get there, and all 1,086 refusals of the second second took over 1 ms. At 200% the hold lapses about every 3 s, and 505 of 50,000 did.
  Beginning sooner tripled the refusals of bursts that could be served, and a hold that renews itself [outlasted its flood](retries-kept-a-service-past-shedding.md).
  `the_top_rank_is_refused_at_once_however_mild_or_long_its_overload_is`
- Other ranks wait while the cutoff swings: with four callers, 70 of 930 answers took over 1 ms. With [a term for the wait](../levels.md#what-failed) it is 61 of 969, and refusing by each call's own wait cost many whole pages.
  `after_100_ms_of_overload_by_all_ranks_every_answer_is_prompt`

[A stronger term for the queue](../onset.md#the-gains) passes that test, and 9 seeds of 20. With deferred requests also served in their order while they can be prompt, 18 pass.
But the core then gives 850 answers of a possible 1,000, and simulated `swamped` falls under its aim. A queue of random arrivals stays under nine calls only if the core idles that much, so we kept the answers.
