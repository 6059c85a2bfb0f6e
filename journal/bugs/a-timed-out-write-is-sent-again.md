# A write that has timed out is sent again

**How it showed.** A gateway under load was cut off, and a client's `flush_all 1` ended as `timeout`. The client then saved a value through another gateway. When the cut healed, up to 31 s later, the flush erased that value. A `set` that had timed out overwrote a newer one in the same way.

**Who found it.** A model that tested `0be6ce6b`.

**Cause.** A request that may have run is sent again for as long as any of its writes has a caller. Another connection's `noreply` write or lease so kept all its neighbours going for a minute.

**Fix.** Before each attempt, a write that has no caller left gives its place to one that changes nothing. The request keeps its ID, so still at most one attempt runs.
Taking the write out would not do, since the count of replies is what tells which attempt ran.

**Tests.** `a_write_that_has_timed_out_is_not_sent_again_with_a_patient_one`, and the search `random_faults_have_waiting_writes_run_once_and_no_flush_erase_later_ones`.

**Cost.** Each attempt looks once at each of its writes, which was not measured.
