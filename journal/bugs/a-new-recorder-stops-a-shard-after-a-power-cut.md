# A new recorder stops a shard after a power cut

This is open. It costs time, and no data.

**How it showed.** Among four servers, `cluster replace s3 s6` had just begun when all were stopped, copied and put back. The shard on s0, s1 and s2 stayed stopped, since its record was "lost on s6". No disk was lost, and s3 ran with its records.
A plain power cut does the same, and so does one before s6 has first started. One that came 3 s after that start did not, nor did one among five servers.
Among three servers it takes no power cut. If one dies and another reboots, `replace` leaves every shard stopped in the same way, until the heir is drained.

**Who found it.** A model that tested the operator's tools, on real processes.

**Cause.** A server stops being a recorder as soon as the map says that it is replaced. Its heir has an empty folder, which [counts as a loss](an-empty-recorder-passes-for-a-new-one.md) until it has seen the shard running. Among four servers the shard has no other recorder, so it holds no recovery election. By the code, the same goes for a fourth server that is added to three.

**What was weighed.** None of these was built.

| option | why not |
|---|---|
| Let the replaced server's record vouch. | It has not moved on since the change of the map. If the heir has recorded later writes and then loses its disk, old disks from in between would give old values, where today they stop. |
| Let an heir's empty folder count as no loss. | A folder that was never used looks like one that was lost later in the replacement, so the same old disks would answer. |
| Let the replaced server record until its heir has saved a record of each shard. | This looks sound, but is not small. A replaced server is often dead, so nobody may wait for it, and one that returns must know that its record is stale. It would also have to stay in the map until its heir has said so, which no message does. |

**What holds.** The status advises draining the heir, and adding it again. On real processes the shard then served 200 of 200 keys in the same epoch, after a power cut and after copies were put back.
That advice was only for disks that "were not restored". It now also covers a whole cluster that was put back on purpose, as does the manual.

**Test.** `a_power_cut_while_its_only_recorder_is_replaced_stops_no_shard` and `among_three_servers_a_dead_one_is_replaced_although_another_has_rebooted` are expected to fail. `a_recorder_that_has_lost_its_disk_vouches_for_nothing_even_after_a_restart` follows the advice, and passes.
