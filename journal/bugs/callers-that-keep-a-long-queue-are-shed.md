# Callers that wait for their answers are shed if their queue is over half of their timeout

**How it showed.** On one simulated core, 120 callers that each wait for an outcome need a queue of 12 ms, of their 20, so none has to fail. They had about a million refusals a second, with or without a stall, and 8,900 to 9,200 answers of the 10,000 that the core can give.

**Who found it.** A review of the limits that the promises had gained.

**Cause.** A wait of half a timeout counts as a deadline in danger, which starts an overload. Callers that try again at once then renew it whenever it is lifted.

**Fix.** **It is open.** [Shorter queues were mended](stall-sheds-closed-loop-for-ever.md). Nothing has been tried for these: a queue that has grown so far is also the first sign of a flood. Give such callers a timeout of over twice their queue.

**Test.** `callers_that_wait_for_their_answers_are_not_shed_for_a_queue_of_over_half_their_timeout`, which is expected to fail.

**Cost.** None yet.
