# Callers disagree on the number of shards

**How it showed.** While the old and the new hosts of a service were both whole, running callers kept the old division and a new caller took the larger. They sent one key to different hosts.

**Who found it.** The review of `98c567c`.

**Cause.** Which division is in use depends on the past, and each caller kept only its own.

**Fix.** The hosts keep the choice in one key of etcd, which they change by compare-and-swap when another division has fewer gaps, and callers follow it. A host that comes or goes on purpose looks at once.
A key that has only vanished is given 10 s. Hosts put the choice back if etcd loses it, and the latest wins. To prefer the oldest keys instead would have changed the division whenever a host was replaced.
A host whose division is not in use [declines the callers that have not heard so](host-misjudges-which-callers-are-out-of-date.md), from its next renewal on.

**Test.** `a_caller_that_starts_while_the_number_of_shards_changes_agrees_with_the_others`, `callers_take_up_a_smaller_number_of_shards_together_and_keep_it`, `the_division_outlasts_etcds_data_and_gives_its_hosts_time_to_return`,
`the_hosts_of_a_division_that_callers_have_left_decline_one_that_has_not_heard`.

**Cost.** A new key, `shards`, for services whose hosts have ever differed. Each host reads it at every renewal, and lists its service's keys when it announces, when it withdraws, and every 2.5 s while its division is not in use. Not measured.
