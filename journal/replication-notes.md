# Replication in one-way notes

## The problem

A write was 14 datagrams: a request and its answer, and for each follower an append, an acknowledgement and a notice of the commit, each with a receipt. Under load three frames in four also waited for a grant, and all of them for admission and a core.
Yet a link already had its own windows and resends.

## Options

| option | verdict |
|---|---|
| Let frames send 8 KiB unasked | In a trial: 4% off a lone write and 12% off the loaded CPU. It had no bound against incast, and kept the receipts. |
| Hold each call's answer until there is a frame for it to carry | Not built. The transport would probe through every flush, and each frame would be a task. |
| Drop the notices of commits | It saves two datagrams more. But a writer's next read would miss at both followers until the next write or heartbeat. |
| One-way messages with no resend, leaving loss to Raft | Not built. Small frames must stay in order behind large ones, and beside a dead replica each loss would cost a heartbeat's 40 ms. |
| **One-way notes, with receipts that ride on later messages** | **Chosen.** |

A note leaves from whichever thread runs the engine. So a follower's log thread sends its own acknowledgement, and wakes no core for that.

**No timer is set for a note.** Waking the engine's thread for each would cost more than the receipt did. The [pulse](failover.md) ticks anyway while clients write, and a tick pumps the links if a receipt or a resend is overdue.
An idle link has no ticks, so its heartbeats stay calls. Every resend is a call too, which leaves small paths and restarts to the transport.

A notice of a commit waits only while the follower owes an answer, since that answer is sure to bring a turn.
`eeadc5aa` also dropped one that a later append of the same turn repeats. That was taken out untimed: with it two seeded tests failed, and we did not trace why.

An envelope is now encoded straight into its frame. It was copied four times more before the transport had it, and now once.

## What it gained

Three runs each, in turn with the commit before, on a 32-core guest. Neither side has [one flush](one-flush.md). The figures include the pulses, which were not timed apart.

| | before | after |
|---|---|---|
| a lone write, µs | 1,454; 1,350; 1,320 | 1,207; 1,246; 1,253 |
| the three servers' CPU for it, µs, median | 1,970 | 1,510 |
| 128 writers: writes a second, median | 36,000 | 39,000 |
| their CPU for one write, µs, median | 189 | 147 |
| the median write on `peak` at 0.8, cluster of 8, µs | 3,903; 3,167; 3,391 | 2,927; 3,023; 2,831 |

A lone writer's write was 9.2 packets, pulses and heartbeats included, and one of 128 writers' was 1.2.

## Where the rest is

Both targets were missed. With one flush a lone write took 887, 888 and 908 µs, which is 2.8 times the floor and not 1.5. A loaded one took 123 to 128 µs of CPU, where Redis took 45 to 48.
These are the system calls of one lone write of 787 µs, with one flush, in a build without LTO:

| µs | step |
|---|---|
| 30 | the request travels |
| 80 | the leader takes it, and makes the appends |
| 90 | two sends; a follower's core, and then its log thread, wake and write |
| 180 | the flush |
| 75 | the follower's engine makes its acknowledgement, which travels |
| 180 | the leader commits, sends two notices, applies, publishes and resumes the handler |
| 150 | the answer travels, and the client's two threads wake in turn |

The engine's steps take several times as long as they do in a loop, since each runs just after its core has slept.

Under 128 writers the profile is flat: the kernel has 23%, the transport 15%, replicas and Raft 13%, allocation 7%, encoding 7% and copies 6%. No function of ours has over 1.1%.
A round holds one or two writes there, since 128 writers are spread over 30 shards, and each round pays for its own envelopes, saves and views. Redis has one log for them all.

**Sending a replica's standing as a difference was not built.** It is part of those 7%, and needs state for each shard on each stream that survives a lost frame. Larger rounds would gain more.

## The link as built

Two servers have one *link* for all the shards that they share. It has three ordered streams, for Raft's small messages, for entries and for snapshots, and none waits for another. The receiver takes in one chunk of a snapshot at a time, and all else passes those that wait.

While clients write, a frame of up to 16 KiB goes in a one-way note, and its receipt rides on a later message. All of a server's peers together may have 64 KiB of notes on their way to it.
Any other frame is an ordinary call, whose bytes are granted. So is a note that was lost: at once if a later one shows the gap, and otherwise after 4 to 6 ms.

A write takes eight datagrams: its request and answer, and an append, an acknowledgement and a notice of the commit for each follower. Under load those share notes.

Each stream has a window of 32 frames of 64 KiB. An idle follower answers every third heartbeat.
