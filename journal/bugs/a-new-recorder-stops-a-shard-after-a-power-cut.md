# A new recorder stopped a shard after a power cut

It cost time, and no data.

**How it showed.** Among four servers, `cluster replace s3 s6` had just begun when the power failed. The shard on s0, s1 and s2 stayed stopped, since its record was "lost on s6". No disk was lost, and s3 ran with its records.
Among three servers it took no power cut. If one died and another rebooted, `replace` left every shard stopped. And a fourth server that was killed just after its `add`, and rebooted with two of the three, stopped all twelve shards of an audit.

**Who found it.** Models that wrote none of the code, on real processes.

**Cause.** An empty folder [counts as a loss](an-empty-recorder-passes-for-a-new-one.md) until its server has seen the shard running, and a shard whose recorders have all lost their records holds no recovery election. A new server is a recorder at once.

**Fix.** A recorder that is `filling`, or is an heir, stops no shard that is as well guarded as before it came. That is so if a former recorder answers with its record, or if the cluster still has the rules for three servers, which promise nothing of a recorder. Any other empty recorder among five servers or fewer now hurries its first rounds. It had saved new records 1.05 s after it found its folder empty, and now has after 0.10 to 0.12 s, in five runs each.

A model that tested this found that the mark of a loss never went from a slow disk beside writes, since only a look that found nothing to save removed it. A save now removes it too. That has no test, since the tests' disks are fast.

| option | why not |
|---|---|
| Let every empty folder count as no loss. | Old disks would serve wherever their recorder has lost its disk. |
| Let a former recorder vouch beside any empty one. | A server that was drained months ago would vouch for ever. |
| Let the third replica vouch if it has stayed up. | See below. |
| Let it vouch if it has served since it heard of the loss. | That is sound, but covers no more than the hurried rounds do, and nothing after a power cut of all. |

**What is left.** A recorder that counts loses its disk, and two of the shard's machines reboot before it has recorded the shard again. If the shard has no other recorder, it still waits for an operator. No server can tell these apart:

1. s0, s1 and the recorder lose power at noon, and the recorder loses its disk. s2 runs on.
2. s2 is cut off at noon, and the disks of s0 and s1 are copied. The pair saves writes on the recorder's lease. The three lose power, the copies are put back, and the recorder loses its disk.

s2 has heard nobody since noon in both, and all the disks are the same. To go on in the first is to lose saved writes in the second. A dead recorder's heir that has never run is in the same place. No other model has checked this argument.

**Tests.** `a_power_cut_while_its_only_recorder_is_replaced_stops_no_shard`, `a_power_cut_before_a_fourth_server_has_first_started_stops_no_shard`, `among_three_servers_a_dead_one_is_replaced_although_another_has_rebooted`, `a_new_recorder_stops_no_shard_that_is_as_well_guarded_as_before_it_came`, and [the search in a changing fleet](../handovers.md#the-search). No test has the hurried rounds, since they change only a time.

**Cost.** A `filling` recorder that has recorded writes and then loses its disk passes for one that never ran. Two old disks can then serve what the former recorder allows, or among three servers whatever they have, where they used to stop.
