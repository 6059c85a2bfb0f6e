# One stall started a cutoff that never ended

**How it showed.** In simulation, 72 callers that wait for their answers kept a queue of 7 ms, of their 20, with no failure. After a stall of 3 ms they
had 680,000 refusals a second to the end of the run.

**Who found it.** The review of `98c567c`.

**Cause.** Each time that the cutoff was lifted, prompt calls passed deferred ones until one was refused, which renewed the cutoff for 3 s.
The rule against starving was off throughout an overload, and needed a line of under a quarter of the timeout.

**Fix.** That rule also holds while a cutoff is being lifted, and for a line of up to half of the timeout.

**Test.** `callers_that_wait_for_their_answers_are_all_served_again_after_a_stall`.

**Cost.** None showed in the simulator's tests. It was not measured on real cores.
