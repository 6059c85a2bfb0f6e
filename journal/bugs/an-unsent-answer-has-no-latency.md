# An unsent answer has no latency

**How it showed.** On starved CPUs a service had 38 answers and 32 latencies, and a test of its metrics failed now and then.

**Who found it.** An independent model's test.

**Cause.** A latency was recorded when the response left. One whose caller gave up between the answer and the send was counted only as answered.

**Fix.** It is recorded when such a response is dropped.

**Test.** `metrics_count_the_keys_and_the_calls`, which failed in each of six loops that shared two CPUs.

**Cost.** None.
