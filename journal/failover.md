# Failing over in milliseconds

## The problem

Writes stopped for 120 ms after a leader's death, nearly all of it the election's timer. On `faults`, two runs of six had gaps of 315 and 1,053 ms.

## The long gaps were no elections

We logged every probe that ended more than 24 ms after its shard's last save. In the one long gap that we caught at a fault, 303 ms, a paused server had just resumed.
Every probe then ended as `Busy`, without an attempt, after 11 to 15 ms at the caller's gate. A server's answer can tell a gate to rest for up to 500 ms, and a writer that waits there never tries another replica.
The 1,053 ms were not reproduced. By reading, silences at a server that is cut off double the same rest.

## Noticing

| option | verdict |
|---|---|
| ICMP from the dead process's port | Too late: 159 to 185 ms with 1 GiB resident. It says nothing of a pause or a cut. |
| A pulse every 3 ms from the engine, and a fixed 10 ms | In a trial: three false elections in 24 s, and 400 changes of leader against 52 in an overload. An idle server took 16% of a core. |
| The same, waiting twice the longest recent silence | In that trial writes resumed in 20 ms, with no storm. It still cost 16%, and a long turn of the engine looked like a death. |
| Ping the leader only once a client complains | Not built. It is free when idle, but its time comes on top of the client's, and it has seen no delays to judge by. |
| **Pulse only on links that carry clients' writes, from the host's cores** | **Chosen.** An idle link sends nothing, and under load the frames are the pulses. |

Each note says for how long its sender promises more, so pulses can simply stop, and a lost last one is no false alarm.

Two memories keep elections rare. A short one is the longest recent delay, which covers noise that gives warning. It starts high after a rest, since the writes that end a rest may be a flood.
A long one counts wrong reports, and covers a machine that stalls now and then with no warning. Without it, one stall of 30 ms every ten seconds would be 17,000 spans a day, with the lead's return, and versions would outgrow 32 bits within a week.

**Those were not enough for a flood.** In the audit's `swamp`, on a machine with a load average of 115, the shards' terms rose by 63, where the promise is none. A starved server's stalls can jump to any length.
So a server that is turning writes away for load says so in its pulses, and both ends then keep to the old timers. A quick failover would save few writes there anyway.
Two runs of `swamp` at a load average of 150 then had no election in their twelve steps.

## Electing

The trial had the successor ask every millisecond, and the other follower after four. Now each asks once, when it finds the silence, and the better one asks again when it hears its rival. That needs no timer.

**A bug.** The better one could win its pre-vote and hear its rival in the same turn, and then campaigned again in the next term. Seed 7 of the new test showed it. The hurry now ends with the term.

## The caller

A first attempt at a dead leader took all of a write's 22 ms, so probes 10 ms apart would see a gap of 34 ms however quick the election was.

| option | verdict |
|---|---|
| Shorter attempts | Giving up on a slow leader is part of [what made floods collapse](bugs/write-flood-collapses.md). |
| End an attempt once a probe goes unanswered | Not built. If that is before the election, the follower sends it back to the dead one for as long again. |
| **Keep waiting, and ask a follower who leads** | **Chosen.** The followers' judgement is the only one, and a slow leader gets no more load. |

## What it gained

| | before | after |
|---|---|---|
| from a kill or a freeze until writes resume, ms: three servers, one writer for each shard, a load average of 115 | about 108, on another machine | 12, 12, 12, 17, 18, 27, 30, 49 |
| the longest gap on `faults`, ms: cluster of 8 at a quarter of the load, with pulses and the quick election alone | 123, 133, 122 | 56, 35, 66 |
| the same with the caller's question and one flush, before the gates were mended | | 224, 43, 310 |
| the same once the gates were mended, in six runs | | 30, 35, 35, 55, 64, 110 |

The target of 30 is missed. The longest gaps are no longer at the failures, but up to three seconds after a server has come back with an old or an empty disk. In the two that we logged, the probes were refused as overloaded, and no silence was reported.
[Their causes](bugs/stalls-became-long-gaps-in-writes.md) were found later.
A failure itself costs 24 to 32 ms, unless pulses were late just before: after one that was 7 ms late, the silence was reported at 30 ms, and the gap was 42.

An idle server of 30 shards took 3.7% of a core in a build without LTO.

## The timers as built

For 200 ms after a link has carried a client's write, its leader promises a note every 3 ms, and sends a bare *pulse* if it has nothing else. With more than 16 peers the gap grows by 1 ms for each eight. An idle server sends no pulses.

| | a follower reports a silence after |
|---|---|
| on quiet machines | twice the gap and 2 ms, which is 8 ms |
| after a pulse was late | three times that delay more, which halves each second |
| when writes begin after a rest, or either server turns away over 40 a second for load | the usual 90 ms at first, and 20 ms three seconds after that has ended |
| after two or more reports that were wrong | twice as long for each; one is forgiven every ten minutes |

Both followers must report it. The one with the longer log then leads, or else the next in rank. A wrong report costs an election, and never a right answer.

A client whose attempt has gone unanswered asks a follower every 2 ms who leads, and gives the attempt up only if that is another.

A leader that hears nobody steps down after 400 ms. The lead returns to a shard's first replica once all three, and every other replica on its server, have caught up, and at most every half second.
