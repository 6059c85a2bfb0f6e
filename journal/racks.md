# Racks, uplinks and faults that come together

**The problem.** Workloads could kill only servers drawn at random, never two of a shard, on a fabric that never queued. The aim is that when a rack of 40 dies at peak,
99.9% of reads stay in time, and 99% of pages are whole again within 100 ms. Every figure here is simulated, and is of one seed.

## The model

Servers are dealt out to racks in turn, so that the ring's neighbours are in different ones. A smaller run keeps the number of racks, so a rack is still 4% of the fleet.

Each rack has one queue to the spine and one from it, which are the same code as a host's port. They run between the simulator's windows, on one thread, so a seed still repeats on any number of threads.
One queue stands for all of a rack's uplinks. A real fabric hashes flows over several, and fills one of them sooner.

## A dead rack

| after the death | pages whole, % | what we took it for | what it was |
|---|---|---|---|
| each 100 ms, on 100 servers, at `f7a83ed5` | 97.4, 97.8, 98.2 | | writes that went to the dead leader, long after the election |
| the first 100 ms, once writers pass over it | 97.6 | that the change did nothing | a cold failure detector |

**Writers forgot what the transport knew.** A client keeps its guess at the leader for each shard. A builder of the full fleet makes 720 writes a second to 4,000 shards, so it comes to each every 5 s.
Its first write to each of the dead servers' shards waited out a probe of 5 ms, which is a page's whole limit, although its reads had long found that server away.
A writer now starts at another replica in that case, which names the leader. It does so only for a server that has been silent for 40 ms, since any late call makes one silent for a moment.

**A short run has a cold detector.** The change at first seemed to gain nothing: writes still failed for 90 to 104 ms, where real processes take under 30. A server that has just begun to watch a peer allows it 30 ms of lateness, three times over, and halves that each second.
`--seconds` had cut the warm-up from 3 s to under 100 ms. So `rack-recovery` warms up for the full 3 s at a light load, and then surges to the peak. A rack that dies just after its fleet's first writes does stop writes for about 100 ms.

| `rack-recovery` | worst service, % | pages whole from 20 ms before the death to 80 after, % | from 80 to 105 ms, % | longest gap in writes, ms |
|---|---|---|---|---|
| 200 servers, `f7a83ed5` | 99.984 | 97.7 | 97.5 | 32 |
| 200 servers, with the change | 99.984 | 98.8 | 100 | 33 |
| 1,000 servers, with the change | 99.947 | 98.6 | 100 | 33 |

The runs on 200 servers killed 8 drawn at random, which the older commit could do too. The newer one also has other changes, so the gain is not of this one alone.

In the first 24 ms on 1,000 servers, the worst service had 99.895% in time at `f7a83ed5` and 99.906% now, against 99.970% with no fault. That margin is within what seeds differ by, and this change does not touch reads.
In the run on 100 servers with the change, `profiles` fell to 99.87% in a burst of late reads 130 ms after the death. We did not trace it.

## Uplinks at 3 to 1

They carry a third of the hosts' links, and `peak` needs 62% of those. So no transport could serve over about 1,075 pages a second.

| pages a second | servers | calls in time, % | timed out, % | the SLO |
|---|---|---|---|---|
| 600 | 200 | 99.998 | 0 | held |
| 800 | 200 | 99.995 | 0 | held |
| 1,000 | 200 | 99.975 | 0 | held |
| 1,200 | 100 | 11 | 19 | missed |
| 2,000 | 200 | 4 | 37 | missed |

Past their rate the fleet [collapsed](bugs/full-uplinks-collapse.md). No answer was wrong.

## Shedding for a full network

[Congestion control](congestion-control.md) has since replaced this.

These are twelve servers in three racks at 1.5 times their uplinks' rate, so 67% could be in time. A cell is the percent in time; timed out. The default buffer drains in 490 µs, and the shallow one in 60. Each cell of the trials has the best gains that we tried for it.

| | default buffer | shallow |
|---|---|---|
| `f289b03e` | 9; 20 | 16; 10 |
| loss as a wait, given to the caller's controller of each method | | 24 to 29; under 0.2 |
| one cutoff for the caller, in proportion to its loss over 20 ms | 36; 0 | 32; 0 |
| and no hedges meanwhile | 49; 0 | 36; 0 |
| and its link is paced at up to a third of its speed | | 40; 0 |
| no pacing, loss over 100 ms, counted only while the round trip is 250 µs over its least | 46; 0 | 20; 6.6 |
| a shorter delay counts by its square | 45; 0 | 32; 0.4 |
| shedding begins at 1.25% of such loss, and not 0.5 | 41; 0 | 32; 0.4 |
| **two losses in a row to one server count once** | 41; 0 | 25; 1.3 |

**The controller that we had does not fit.** A caller starts under one page a millisecond, so one that sheds takes no samples, and its stale queue held the cutoff up for 60 ms.

**The last four rows buy safety.** By loss alone, a bad cable would shed most pages. From 0.5%, a random loss of 2% on `peak` still shed 7% of calls. Now neither that nor a loss of 5% at half of the load sheds any.
A datagram that is only overtaken, as on any real card, takes its gap back. Without the last row, one sick link would shed the pages of all servers.

Just past the uplinks' rate the gain is largest: at 1.2 in place of 2, the sixth row has 72; 0 against 26; 12. Pacing gained four points at one setting and lost ten at the next, so it is not shipped.

**One seed flattered the last row.** A change to the scheduler altered that seed's course, and its test failed. At `787bac6c`, eight seeds keep 33 to 42% in time and 21 to 31% of pages whole, and 0.005 to 0.13% time out.
Shedding half as much again for each loss leaves under 0.02% of timeouts, but only 32 to 38% in time. It would also shed more on a path that only seems full, so it is not shipped.

## Not done

`oncue::scatter` knows nothing of racks, so a compute service can have two replicas of a shard in one.
