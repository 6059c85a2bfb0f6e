# The crowd tests starved their neighbours

**How it showed.** On a crowded machine `a_long_pipeline_is_held_back_and_none_of_it_fails` got a `busy`. On four of its CPUs, beside the two crowd tests, some test of pipelines failed in 8 runs of 10.
Without the right to raise priorities that was 3 of 10, and `a_lone_request_ends_in_time_at_a_full_gateway` failed in 8.

**Who found it.** A test that ran beside them, by failing on a crowded machine.

**Cause.** The crowd tests flood a gateway that outranks everything else, and they ran beside tests whose servers must answer within a second.

**Fix.** They are a test program of their own, and run one at a time. Their loads and limits are as they were.

**Test.** None: the fault was in the tests.

**Cost.** About 10 s more for all the tests.
