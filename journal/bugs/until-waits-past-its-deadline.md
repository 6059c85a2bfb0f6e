# A page waited past the deadline of `until`

**How it showed.** `until(30 ms)` took 5 s, for a page with a call that had a longer timeout of its own, or whose reviewer carried a call
on.

**Who found it.** The review of `98c567c`.

**Cause.** `until` sets no timer if all calls end sooner, and judged that by the round's deadline alone. For the same reason a patient call
ended as `Timeout`, unsent, once its round's deadline had passed.

**Fix.** Each call counts with its own deadline, and one that has a reviewer counts as having none.

**Test.** `a_page_stands_at_its_deadline_although_one_call_has_a_longer_timeout`,
`a_page_stands_at_its_deadline_although_a_reviewer_carries_a_call_on` and `a_patient_call_is_sent_although_its_round_is_out_of_time`.

**Cost.** `until` on a page of the store's reads always sets a timer. Not measured.
