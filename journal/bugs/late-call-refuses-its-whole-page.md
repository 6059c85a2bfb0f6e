# One call that is short of time has its whole round refused

**How it showed.** On an idle host, ten calls with 50 s to go were refused as "this host is overloaded", beside one that had no time.

**Who found it.** The review of `98c567c`.

**Cause.** A round was judged by its first call, and `Page::call_as` gives calls different deadlines.

**Fix.** It is judged by its latest deadline. A call that is late by itself ends by itself.

**Test.** `a_call_that_is_out_of_time_costs_its_page_no_other`, `a_call_that_is_short_of_time_at_a_busy_caller_costs_its_page_no_other`.

**Cost.** One more pass over a round's calls. Not measured.
