# Lossy paths can pass for a full network

[Congestion control](../congestion-control.md#telling-a-full-network-from-a-bad-one) mended this: single losses now count only behind a queue that stands. Paths that lose over 7.5% of all datagrams in runs, and have 200 µs of delay besides, still look full.
The rest of this page is of the first fix, which is gone.

**How it showed.** In simulation, the paths to two servers lose 3% of their datagrams, and their delay swings by 400 µs each way. Neither is full, and their caller shed 3,874 of 10,000 calls.

**Who found it.** It was noted as the cost of [shedding for a full network](full-uplinks-collapse.md), and a model reproduced it.

**Cause.** A caller takes loss during a long round trip for a full queue, and has one such figure for all its servers.

**Fix.** In part. A bad path loses single datagrams, and as often when its round trip is short. So a lane compares the share of such gaps in round trips with under half of the usual queueing to the share of all gaps. At a half, single gaps no longer count. Longer gaps always do.
These are the calls shed of 10,000, over six seeds, with a swing of 400 µs:

| paths | loss | before | now |
|---|---|---|---|
| 2 | 1.5% | 199 to 1,659 | none |
| 2 | 3% | 3,874 to 4,451 | none |
| 2 | 5% | not run | none, but 403 for one seed at 250 µs |
| 2 | 10% | 6,829 to 7,196 | 2,850 to 3,920 |
| 8 | 1.5% | 2,595 to 3,858 | none |
| 8 | 3% | 5,406 to 5,752 | none for four seeds, 70 and 183 |
| 8 | 10% | 7,863 to 8,038 | 4,537 to 5,062 |

**What failed.**

- **Taking off all the loss that short round trips show.** In a trace of full uplinks, a gap came with 20% of the datagrams whose session's latest queueing was under 25 µs, and 11% of those over 600. That would have ended all shedding.
  But only a quarter to a third of the gaps there are of one datagram, against over nine tenths on a bad path, which led to the fix.
- **Sparing a caller that sends less than one TCP connection would at that loss.** It passes the test. But 24 light callers behind thin uplinks then had 18,533 of 123,312 calls time out, against 2,547. With the fix it is 2,614.
- **Counts for each session, of gaps between two short round trips.** Eight paths with 3% of loss still shed 2,375 to 4,059 calls.
- Whether shedding lowers the loss was not tried: one caller of many sees no such change on a full link either.

**Cost.** A full network loses more before as much is shed. One seed at 1.5 times the uplinks' rate answered 523,419 calls against 524,611, and dropped a quarter more packets. 0.09% timed out against 0.01%, where seeds had ranged from 0.005 to 0.13%.
That run also had [the probe behind slow requests](single-calls-fail-after-faults.md). Shallow buffers and real networks were not measured, nor were bad paths with large messages.

**Test.** `loss_and_jitter_on_the_paths_to_two_servers_shed_no_page` fails without the fix. `heavy_loss_and_jitter_on_the_paths_to_two_servers_shed_no_page` failed until the second.
