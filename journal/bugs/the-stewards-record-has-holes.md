# The stewards' record has five holes

**How it showed.** Two replicas came back with old disks, beside a third that had missed the writes. The record should have stopped them, but with one more event they gave old values.

**Who found it.** A model that tried the admitted limits of `0be6ce6b` on real processes.

| the event | cause | fix | test |
|---|---|---|---|
| The only recorder boots late. | Any other server could speak for it. | A start passes over none of the shard's recorders. | `no_recorder_is_passed_over` |
| It was down during the writes. | The stewards' own shards had one recorder. | There are three deputies, so each shard has three. | `writes_that_one_recorder_misses_are_recorded_by_another` |
| One bit of `records` flips. | Damage was read as no record. | There are two copies, and the loss of both is noted. | `a_record_outlives_a_flipped_bit` |
| Its disk is empty. | Having no record counted as knowing nothing later. | It tells the asker which records it has lost, and a recovery election needs one recorder that has not. | `a_recorder_that_has_lost_its_disk_vouches_for_nothing_even_after_a_restart` |
| The shard moved while it was down. | A later roster voided the record, and old disks took that roster from the map. | Only a roster that the log has applied voids it, or lets it be replaced unchecked. A recorder to which the shard is still moving names its record too. | `a_move_that_only_the_map_knows_of_voids_no_record` |

**Options that were not taken.**

- To go on once any one recorder has answered. That one may have been cut off during the writes.
- To take every missing record for a lost one. A cluster that was just founded, imported or upgraded has none, and would never start. So a loss is an empty folder under a founded map, or two unreadable copies, and the file `records-lost` keeps it across restarts.
- To let no roster void a record. A second shard of former servers [then stops the true one](../stewards-record.md#wrong-guesses).

**Cost.** Among six servers or fewer, all are recorders, so a shard whose machines have all rebooted waits for every one. Among four, a power cut with one lost disk stops the shards that are *not* on that disk, until an operator drains its server and adds it again: the three cannot tell that from this bug.
A recorder writes twice as much, and up to two more servers call each steward. The answer to a roll call has one more field at its end, which `0be6ce6b` ignores, so no number was raised.

**What is left.** With two old disks, an empty one and an ignorant fourth server, only the shards that the empty one *recorded* stop. Those that it *held* still give old values, since their recorder is one of the old or ignorant servers.
To every server that looks like a power cut with one lost disk, after which a shard must go on.
The map of an imported cluster names no epoch, so there an empty recorder still passes for a new one. So can [one that starts with a map from before the founding](an-empty-recorder-passes-for-a-new-one.md).
