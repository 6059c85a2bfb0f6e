# A host misjudges which callers have missed a change in the number of shards

**How it showed.** A host that was restarted in a division which callers had left answered one that had not heard, for good. So two callers sent one key to different hosts.
And when callers went back to the old division, the reads of a host that had stayed up failed until its next renewal.

**Who found it.** Not recorded.

**Cause.** A host declined everyone if its division had been in use during its own life, and nobody otherwise. It could not tell a caller that was behind it from one that was ahead.

**Fix.** A call says how many changes its caller has heard of. A host whose division is not in use declines those that have heard of no more than it has.
A caller keeps the latest change for 10 s or more after etcd has lost it, so that the hosts can put it back.

**Test.** `a_host_that_restarts_in_a_division_that_callers_have_left_declines_one_that_has_not_heard`, `callers_go_back_to_a_division_that_they_had_left_without_a_failed_read`,
`a_caller_keeps_a_change_that_etcd_has_lost_until_no_host_has_put_it_back`.

**Cost.** Four more bytes in a call by name. If etcd is emptied and all hosts are replaced by another division at once, running callers take up to 40 s to follow. Not measured.
