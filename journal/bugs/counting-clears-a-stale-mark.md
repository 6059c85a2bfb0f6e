# Counting clears a stale mark

**How it showed.** After `md n I`, an `incr n 1` made the counter look fresh, so no client recomputed it. memcached kept the mark.

**Who found it.** A model that compared the gateway with memcached. The manual listed it as a difference.

**Cause.** Counting stored its result as a new value, which has no marks.

**Fix.** `incr`, `decr` and `ma` keep both marks. They are new kinds of log entry. The old kinds still clear the marks, since replicas that replay an old log from different snapshots must agree.

**Test.** `counting_keeps_the_marks_as_memcached_does`, `counting_keeps_the_marks_except_in_a_log_of_format_11`.

**Cost.** Three variants that only old logs use.
