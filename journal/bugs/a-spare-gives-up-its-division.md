# Draining a spare took all callers off a live division

**Mended.** Now [an operator sets the shard count](../shard-count.md), and no withdrawal changes it: `a_spare_gives_up_no_count_whose_other_host_lapsed_before_the_new_ones_came`. The rest of this page is of `0d5881fc`, whose mechanism has gone with its tests.

**How it showed.** A new division waited. etcd came back empty, and a redundant old replica was drained a second before the other old hosts were back. Callers switched for good. 3 runs of 3.

**Who found it.** A model that tested the transport, and had not written the names.

**Cause.** Any withdrawn key gave up its whole division, whoever had left the gap.

**Fix.** A waiting host remembers vanished hosts for 20 s, with the code that callers use. It answers no roll call while those could make the division whole. A host that starts after a loss has no such memory. So whoever puts the key `shards` back also writes `lost`, on a lease of 20 s, and such a host waits for that to go.

**Options that were turned down.** To give 20 s after every loss, whatever is withdrawn, fails reads in an orderly change although all hosts are back. To keep in a withdrawal what it served cannot show a vanished replica of the same shards. `lost` first named no division, and held up the change after the next too, in 1 run of 1.

**What is still open.** A replica's lease may have lapsed, or a restored backup may lack it, before the new hosts start. They then hear just what they would in an orderly change. To tell the two apart, every host in use would have to watch all the others, whose cost grows with the square of their number. That was not built. Nor was a second key for each host on a longer lease, which would double etcd's keys and renewals, and which a restored backup would lack too.

**An attempt that failed.** The first host to find another division in use wrote `lost` itself, so that unseen replicas got 20 s and a drained host stayed for them. On a real etcd that kept the division whose replica had lapsed. But it brought [the wait after a loss](a-reshard-waits-after-a-loss.md) to every reshard. With no fault at all, in one run each on real processes:

| an old host is drained | without it | with it |
|---|---|---|
| just after the new ones are whole | it exits at once | it exits after 19 s |
| 0.3 s before they start | calls fail for 0.2 s | calls fail for 21.7 s |

It was undone, since it fails calls in plain use to mend what takes a fault.

**Test.** `a_spare_that_withdraws_takes_no_time_from_hosts_that_have_vanished`, `a_spare_that_leaves_an_emptied_etcd_gives_up_no_division`. `a_spare_that_withdraws_takes_no_time_from_a_host_that_no_new_one_has_seen` and `a_spare_gives_up_no_division_whose_other_host_lapsed_before_the_new_ones_came` are expected to fail.

**Cost.** A drained shard has no host for up to 20 s if its other replica lapsed that recently and is really dead, or if it was drained [before new hosts that started under `lost` were whole](a-reshard-waits-after-a-loss.md). Earlier releases pass over that key.
