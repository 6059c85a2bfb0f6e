# An outage of etcd still used up two waits

**How it showed.** Spare newcomers were drained as etcd returned from 21 s down, and callers left live old hosts that had had 9 s of their 20. 2 runs of 3. After a like outage, callers dropped a live replica whose key had been missing for 10 s of etcd's time. 3 runs of 3.

**Who found it.** A model that tested the transport, and had not written the names.

**Cause.** [The earlier fix](an-outage-of-etcd-ends-a-trial.md) moved the start of each wait that it knew of, at a call that had to come first. A withdrawal did not make that call, and a caller's memory of vanished hosts was not among the waits.

**Fix.** All waits read one clock that runs only while etcd is heard, and the code that takes etcd's answer advances it. A host that withdraws neither begins nor ends a trial, and changes no number of shards.

**Test.** `an_outage_of_etcd_does_not_use_up_the_old_hosts_time_to_return`, `a_host_that_withdraws_neither_begins_nor_ends_a_trial`, `an_outage_of_etcd_does_not_use_up_a_vanished_hosts_time_at_a_caller`.

**Cost.** A dead host stays listed for up to 20 s after an outage.
