# Callers that wait for their answers are shed if their queue is over half of their timeout

**How it showed.** On one simulated core, 120 callers that each wait for an outcome need a queue of 12 ms, of their 20, so none has to fail. They had about a million refusals a second, with or without a stall, and 8,900 to 9,200 answers of the 10,000 that the core can give.

**Who found it.** A review of the limits that the promises had gained.

**Cause.** A wait of half a timeout counts as a deadline in danger, which starts an overload. Callers that try again at once then renew it whenever it is lifted.

**Fix.** In [the one controller](../one-controller.md) only lost calls begin an overload, and no wait does. A deferred request that has waited for half of its time competes with prompt ones, so these callers lose none.

**Test.** `callers_that_wait_for_their_answers_are_not_shed_for_a_queue_of_over_half_their_timeout`.

**Cost.** A flood is seen only at its first lost call. If something else begins an overload, such callers keep it up.
