# A switch of the shard count left out hosts that were returning to etcd

**How it showed.** etcd was down for 8 s and came back empty, and `oncue names set-shard-count` was repeated until it passed. In 1 trial of 20, twenty calls were answered under the old count although they began after another had been answered under the new one. That lasted 139 ms, and nobody was cut off. With losses and restores of etcd during the command, the counts interleaved at 3 switches of 19. No release had the bug.

**Who found it.** A model that tested names on real processes.

**Cause.** A switch waits for the listed hosts, and hosts need up to 3 s to list themselves at an etcd that has lost them. The command allowed for that only while etcd had no count. But the first host to return writes the count back, and a restored etcd has one from the start. Hosts that ended an open change themselves allowed no time at all. The seeded search excuses any host that a switch did not list, and has no clock, so it could not see this.

**Fix.** Nobody trusts a list that may be younger than 4 s.

- The command writes only once nobody else has written the record for 4 s, counted from its first look. A loss during the command shows as another revision of the record. Writes are conditional on that revision as well as the value, so the command's own write cannot cover a loss up.
- A host ends a change only once its own key has stayed as it left it for 4 s.

So every change takes 4 s, in which calls go on. Repeating a finished command still returns at once.

| not chosen | why |
|---|---|
| Wait only if the record was created recently | etcd keeps no times, and a restored record is old. |
| Wait only if the count in use has a shard without a host | One replica of each shard can be back before the others. |
| Keep the hosts' addresses in the record | Every start and stop would write the one key that all hosts watch. |

**What is left.** A host that needs over 4 s to reach etcd again counts as cut off, which is [a stated limit](../../docs/names-reference.md#limits).

**A delay that was found with it.** After etcd was restored to before a host's restart, the command waited 20 s for that live host, in 4 trials of 4. The host took its earlier run's key for a later announcement of its address, and left it alone. It now replaces a key whose revision is below that of its own last write.

**On real processes.** With the fix, 14 switches after an outage and a loss, 4 after a restore, and 37 rounds of random faults ran no call under an old count after one under the new. Those after a restore took 4 s. The random faults came in the command's first 120 ms, so they now meet its wait and not the pause. Only the third test below loses keys in a pause.

**Tests.** Each failed without the fix:

- `a_change_waits_for_an_old_host_although_a_new_one_has_brought_the_count_back`
- `a_loss_of_keys_during_the_command_starts_its_wait_again`
- `a_host_that_etcd_had_lost_lets_the_others_return_before_it_ends_a_change`
- `a_host_replaces_its_earlier_runs_key_in_a_restored_etcd`
