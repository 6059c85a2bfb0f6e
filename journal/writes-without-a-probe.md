# A write without a probe

**The problem.** At one real server's measured costs, the simulated fleet of 1,000 kept 99.95% of every service's reads in time, and missed the SLO by its writes alone. Their median was 2,351 µs, of which the leader took about 900. Two thirds of them must end within 2 ms.

A write made three round trips: a ping to open a session, a probe for the shard's time, and the write. A builder of `peak` writes to each shard only every 3 to 17 s, and a time that was over 1.2 s old needed a probe. So in a running fleet three writes in four would make one. A slice hides that, since its 125 callers write to four shards.

## Options

| | verdict |
|---|---|
| The leader gives the request its expiry. | Not built. An attempt that the network holds for seconds would run after its retry had been forgotten. |
| Reads carry the time. | Not built. 400 reads would pay for each write, and the wire would change. |
| The probe is a read, so that it opens the session too. | Not built. It helps only a first contact, which a running fleet seldom makes. |
| Every request lives for 33 s. | Not built. A busy shard would keep eleven times the results. |
| **The writer counts the time on, for up to 30 s.** | Built. |

[We had rejected that](write-path.md#over-a-long-round-trip) because it overshoots on an idle shard, and a later request would then expire first. But a writer has since learned to hold its expiries up to that of any attempt in doubt, for times that go back. An attempt that was answered cannot come again. So an overshoot only keeps one result for longer.

## Wrong guesses

- **In an outage the probe had a second job.** Without it, writers sent real writes to a leader whose disk hung. Those were left in doubt, and their entries made a slow follower fail its trial, so the lead never moved. A writer now probes once an attempt has gone unanswered.
- **A volatile shard's time jumps** by eight years when it begins again. The first attempt met a reset and the second had expired, so the write timed out. Writers to volatile shards still probe.
- **A probe also found a dead leader** within a millisecond. An idle writer now asks a follower who leads when its attempt is that old. That is as many calls as before, but off the write's path.
- One seed then moved a lead for no reason, and it was an older flaw. Followers report a writer that they turned away at their next beat, by when it has reached the leader. Those reports counted toward [a handover](../crates/store/src/replica/unreached.rs) a second later.
- The simulator sent a page's writes among its reads, where the library sends them first. We expected 300 µs from mending that, and got 16.

## What it gained

Each row is one run of `peak --on sim --copies 16 --seconds 0.05`, on 1,000 servers. The costs are from a quiet slice at 1,200 with a tenth of the keys, whose cores spent 18.2% in handlers and 23.3% in the transport. Its stalls were not recorded, and were taken as 0.1%. The servers then use 69.5% of their cores.

| | median write, µs | calls in 2 ms, % |
|---|---|---|
| cold builders, after [the longer grace](three-logs.md#a-grace-of-one-flush-fed-itself) | 2,351 | 99.775 |
| a change of rig: writes go first | 2,335 | 99.776 |
| builders that have written before, and count the time on | 1,991 | 99.860 |
| a change of rig: sessions are open before the warm-up | 1,887 | 99.897 |

The third row is both a change of rig and the gain. Each builder's last write to each shard is drawn from its rate. With the old rule, 77% of the writes would still have probed, by calculation. The last row also has stamps that are asked of each replica apart, and the question after a millisecond.

**That still misses, by 0.003 points.** By the workload's sizes a quarter of the writes are longer than the prefix of 622 bytes, and so wait for a grant. A whole packet for writes would spare about half of those, but 500 writers at once would then overflow a port. They now [go whole by chance](prefix.md#writes-that-go-whole-by-chance).

## Tests

The combined search does not guard the rule: its own writers seldom idle, and with the holding up of expiries deleted, 400 seeds still passed. A model that reviewed the change found that, and wrote a directed test of the store's simulation which fails without it.
