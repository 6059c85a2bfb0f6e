# Writes can stop while a server catches up

This is open.

**How it showed.** On `faults`, with 8 servers on a quiet guest, the longest gaps in writes at `5a81cfda` were 52, 228 and 43 ms, where 200 are promised. The long one began 2.5 s after a kill, while that server was still catching up.
With a fifth or more of the CPU time stolen, earlier commits had gaps of 1.0 to 1.5 s at the same point. On a machine with several times more work than CPUs they reached 3 to 5 s. Nothing was lost.

**Cause.** The 228 ms were not traced. In traces on a starved machine, stalls of 20 to 100 ms were stretched mostly by the client's gate, which made 80 to 90% of the refusals.
Three causes at the servers were mended: one stall passed for a trend, heartbeats queued behind the chunks of snapshots, and the lead returned to a server that was still being filled. The rig's servers also share one disk.

**Fix.** A gate's own rests could turn a stall of 160 ms into a gap of 220, and [now add at most a third](../flood-timeouts.md#what-a-gate-did-to-a-stall). Five quiet runs since had gaps of 31 to 78 ms.
That is too few to close so rare a fault. Saves still took most of a write's time while a server caught up, and on starved CPUs a gap was still 4 s.

**A second fix.** With three servers on four quiet CPUs, gaps of 180 to 225 ms came in every run that restarted servers seven times. A trace of the scheduler put them before the catch-up, [while the server loaded its disk](a-start-takes-its-neighbours-cpus.md). That is fixed, and two runs of `faults` there then had gaps of 42 and 50 ms, against 157 and 204.
Seven refills of empty disks in 20 s still had gaps of up to 141 ms, which were not traced. The marked test has not been run since, for want of quiet cores, so this stays open.

**A trace of the refill.** With eight servers on one disk, three runs had longest gaps of 82, 155 and 246 ms, each while an emptied server was filled. [They were slow flushes](../failures-at-the-peak.md#what-is-left-a-refill-on-a-shared-disk), and no elections.

**A trace of the senders.** Three runs of `faults` on a quiet guest had longest gaps of 159, 33 and 29 ms, all after the emptied server's return. On a crowded machine, the five failures of one traced run were each found after 8 to 9.3 ms, and cost at most 26. Its gaps of 30 to 51 ms, and those of up to 305 in a run of five refills, had three causes.

- Saves took 12 to 21 ms. Flushes of the shared disk took 4 to 8, and a shard whose third replica is being filled needs a stamp after each.
- A sender makes chunks on its engine's own thread, which holds the engine's lock on a crowded CPU. The slow ones took 1.6 ms for 0.3 ms of work. Writes that waited were refused, and so were those that a leader then expected to be late.
- Those refusals count as an overload, so a leader that died meanwhile was found after 98 ms.

None of them was mended.

**Test.** `writes_stop_for_under_200_ms_while_servers_fail_and_return`, which needs root and 32 quiet cores to mean anything.
