# Servers that are far apart

## The problem

At a round trip of 45 ms between servers nothing failed. At 50 and 60 ms every probe, read and write failed, and a cluster could not be founded. No message named the distance, and some advised accepting a loss of data.

## The cause was not the election

The report blamed the election's 90 ms. But a steady delay leaves the gaps between heartbeats as they are. The limit was the link: an idle link sends each frame as a call of 100 ms, and a frame that is larger than a prefix waits for a grant. That is two round trips, so at 50 ms no such call ended in time.

## The link

| option | verdict |
|---|---|
| A fixed timeout of 500 ms | No. A dead server's frames would be resent for 3.5 s, and a returning one would be sent all that backlog. |
| A setting | No. The servers can measure it, and a cluster may have near and far pairs. |
| **100 ms and three times the least of the last eight calls, and a second for a server that seems to be away** | Chosen. A link to a near server is as it was until that server is away. |

The long call is what finds a server that has moved far away, and it measures one that is too far, so the status can name it. Calls' ends are now timed as they happen, since an idle link sees them only at its next turn.

## The replica

It measures each peer by the echoes that envelopes already carry, so the wire is unchanged, and the simulation runs the same code. The least of eight samples must be over 50 ms, since a near peer's echo may wait a beat of 40. Under that, no timer changes.

In simulation a fifth of the envelopes cross three times and hold up the rest, as one that needs a grant does. These failed in turn:

| what failed | why | now |
|---|---|---|
| The lead never returned to a far replica, and no move ended, while clients wrote. | A peer was in step only within 16 entries of the commit, and a near pair commits more in one trip. | A far peer is in step if it finishes short rounds. |
| Moves still did not end. | That verdict lasted for one beat, and a far round takes several. | It lasts while the next round is prompt. |
| Eleven terms passed in 15 s, each with a snapshot. | The leader called a handover off and wrote on, just as its successor stood. We had taken the beat off the measured trip, which left 55 ms of 100. | The whole trip counts, and a handover has five. |
| A handover to a far replica was undone by the third. | Followers say nothing to each other, so that one had never measured its new leader, and stood after 114 ms. | A replica that has voted for a far one grants no pre-vote for three of its trips. |
| Elections took 5.4 and 6.3 s. | Two followers that had measured different distances drew the same wait, and each lost election doubled the distance's part too. | Elections add a fixed 300 ms, and 200 for each rank. Only the usual part doubles. |

No lease changed. A warrant of 3 s is renewed at 1.2, and a read's freshness allows an echo 400 ms. Both count from the asker's own sending, so they hold beside a server of any release.

A start's calls to other servers, and a recorder's, are lengthened by the furthest link. A survey gives its second attempt 400 ms.

## Results

With three real servers behind a relay, a few writes a second for 30 s, no probe, read or write failed at 60 or 100 ms. `far_servers_are_founded_outlive_a_death_and_recover_from_a_power_cut` does those things at 100 ms. In 400 simulated seeds a dead leader was replaced after a median of 1.1 s, 2.2 s at the 99th percentile, and at most 3.8 s. The test first demanded 2 s of each of 48 seeds, which they met only by chance, so it now bounds the distribution. 15% of the combined search's seeds now have distances of up to 100 ms, through all their faults.

## Costs

- A survey takes 0.6 s beside a silent server, where it took 0.4. `oncue cluster status` and each round of a repair wait for that.
- A server that returns can be sent up to a second of old envelopes, where it was sent a tenth.
- A replica that is starved for eight answers in a row takes its peer for far, and elects more slowly until one answer is prompt.

## Not done

Read copies' calls, and the transport's windows, do not follow the distance. No test mixes releases at a distance.
