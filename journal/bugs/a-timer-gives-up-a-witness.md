# A timer, or an `add`, gave up the only server that knew better

**How it showed.** In three ways, each of which lost saved writes:

- Repair marked a cut-off recorder `gone`. `trust` then passed without it, and the overruled pair went on saying `STORED` on its leases.
- Repair gave up a recorder that was slow to boot. Two old disks that had been waiting for it then served old values, with no command.
- Among 17 servers, `add --recorder` displaced the recorder that knew. It ran, but the roll call took a controller's word for it, which carries no records.

**Who found it.** Models that wrote none of the code, on real processes.

**Cause.** Every wait went by whether a server is active, or is a recorder now. Neither says what it knows, or whom it still serves.

**Fix.** Only an operator [releases a server](../handovers.md). `trust` and `found --force` wait for all the others. So does a recovery election, unless a present recorder has had a handover of the shard. A recorder that starts beside a `gone` replica no longer counts as caught up on the word of the other two alone.

**Tests.** `any_mix_in_a_changing_fleet_gives_up_no_witness_and_stops_no_sound_shard`, `old_disks_wait_for_a_recorder_that_repair_has_given_up_and_that_stops_them`, `a_power_cut_does_without_a_recorder_that_is_gone_once_another_has_had_a_handover`, `a_forced_founding_waits_for_a_server_that_is_gone_until_it_is_drained`, `a_silent_server_holds_up_the_choice_until_an_operator_releases_it`, `without_a_handover_a_stewards_word_does_for_nobody` and `a_pair_beside_a_replica_that_is_gone_cannot_make_a_copy_complete_by_itself`.

Some tests had marked a server `gone` to end a wait, which was the bug. They now drain it.

**Cost.** A dead server that nobody has drained holds up `trust`, and [at times](../handovers.md#what-it-costs) a start after a power cut.
