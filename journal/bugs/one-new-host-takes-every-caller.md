# One new host took every caller to a division that had one shard of four

**How it showed.** The hosts of two shards could not reach etcd for 23 s, and went on serving. The first host of four shards started. Callers switched to four, so 27 of 40 keys had no host for 21 s. Then they switched back, and missed all 13 writes that were saved meanwhile.
With the new division whole, a running caller used two shards while a new one used four.

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** [The key `shards`](callers-disagree-on-the-number-of-shards.md) was written only once hosts were seen to differ, from the keys that etcd had at that instant. Until then each caller chose alone. And any division with fewer gaps would do.

**Fix.** A service's first host writes the key. It changes only to a whole division, and at once only if a host of the old one has withdrawn or been replaced at its address. Otherwise the old hosts get 20 s.
The same mistake was left after etcd lost its keys, since a new host can be first to write the key again. A host that remembers another now counts one more change, which names the new division if that is whole, and else the old. Running callers keep theirs meanwhile. To prefer the new one [was wrong](an-emptied-etcd-passes-for-a-new-one.md).

**Options that were turned down.** To write the key only for a whole division leaves callers to choose alone while a service starts. A lease on the key would lapse with the hosts' own.

**What cannot be helped.** To a new host and a new caller, an etcd that has lost its keys looks like one in which the service has never run. They use the new number until an old host is back. Hosts of `0be6ce6b` follow the key, but change it by their old rule, so upgrade them before the number of shards changes.

**Test.** `callers_stay_together_until_a_new_division_is_whole_though_the_old_hosts_have_lapsed`, `only_a_whole_division_is_taken_up_and_at_once_only_if_the_old_was_given_up`, `a_new_host_that_is_first_at_an_emptied_etcd_takes_nobody_to_part_of_a_division`.

**Cost.** One lasting key for each name. A service that is stopped, and later started with another number of shards, is called only 20 s after it is whole, unless that key is deleted first. A new division with a gap is never used.
