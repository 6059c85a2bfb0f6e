# A lone call waited for a whole batch

**How it showed.** Once single calls could follow each other, `prompt_calls_pass_deferred_ones` failed: a call took 8.5 ms where 1 is allowed. The same had been true beside any long `Page`, which no test tried.

**Who found it.** That test, and reading.

**Cause.** A recall fills the queue to 625 µs. A new call may join one of 375 µs on a small host, and 562 on a large one. So it was often deferred, behind the leader of all the remaining followers.

**Fix.** For 1 ms after a recall, a call that is in no batch may join a queue of 750 µs.

**Test.** `a_lone_call_passes_a_long_page`.

**Cost.** Such a call has less room for an error of the prediction. That was not measured.
