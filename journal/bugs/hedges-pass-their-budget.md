# Hedges pass their budget

**How it showed.** Reads that needed three quarters of their timeout were nearly all hedged, at 27 times the budget.

**Who found it.** An independent model's test.

**Cause.** A read that was overdue for a second time counted as unanswered, even if its server had answered the probe with `Running`.

**Fix.** Such a read is hedged only within the budget.

**Test.** `reads_that_are_known_to_be_running_are_hedged_only_within_the_budget`, which had 4,080 hedges for 4,000 reads.

**Cost.** Once the budget is spent, a read waits for a stalled core whose server still answers.
