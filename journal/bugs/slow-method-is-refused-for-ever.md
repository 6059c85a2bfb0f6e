# A method that was once slow was refused for ever

**How it showed.** After a handler had taken 50 ms for some seconds, an idle server answered none of 3,000 calls of 700 bytes, until it was
restarted.

**Who found it.** The review of `98c567c`.

**Cause.** A request must start by its deadline less its method's cost. Once the cost had passed the timeout every request that needs a
grant was refused, and a cost is learned only from runs.

**Fix.** While a core is free for the service, the cost counts for at most half of the timeout. So the method runs, and its cost is learned
again.

**Test.** `a_method_that_was_slow_for_a_while_is_served_again` and `a_method_whose_cost_has_passed_its_timeout_is_still_run_by_a_free_core`.

**Cost.** A method that really takes longer than its timeout is run by free cores, and its calls time out where they were refused. Small
requests always did.
