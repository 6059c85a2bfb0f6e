# A machine restored from an image of its memory

**The problem.** A restored process does not know that it has gone back. It seals new messages under nonces that it has used,
runs a recorded write again, and as a replica vouches for a log that lacks writes it acknowledged. We first stated this as a
limit, believing that the kernel always tells too late. A review traced a path from it to a lost write.

## Noticing

| how Linux tells | in time? | seen by a later process? | |
|---|---|---|---|
| the generation counter in `/dev/vmclock0` | yes: the hypervisor writes it before any CPU runs | yes | **Used.** It is new, and few hypervisors have it. |
| the disruption marker on that page | yes | yes | It changes on live migration too, which forgets nothing. |
| the log record of the `vmgenid` driver | no: an interrupt and then a thread must run | until the log drops it | **Used** where there is no counter. |
| that driver's `NEW_VMGENID` uevent | no | no | It was our first plan, but was added in Linux 6.8 and taken out again in 6.9. |
| the generation of the vDSO's `getrandom` | no | no | It also changes at each ordinary reseed. |
| `MADV_WIPEONFORK` | | | It acts on `fork`, and not on a restore. |

Both sources come down to one word, which a core compares with its first value at each turn, and before each batch that it takes in, each
handler and each send.

**The process exits.** It could instead draw new incarnations and distrust its replicas, but every layer, and the user's own
code, would need a second way to forget. A restart is the way that all of them have, and that the fault tests exercise.

## What a log remembers, to tell a fork

A position names the log that it is from, and not only an index. Each leader opens a *span* of the log with a random number, and the state remembers where the last 262,144 spans began.
A leader that is restored from an image of its memory goes on in its span, so a position also has the log's hash at its own entry, and at the last multiple of 1,024. The state remembers the last 32,768 of each,
and as many earlier entries that are *pinned*: those just before a follower was lost or moved, or a client or a clock suggested that the leader had gone back. Beyond that, the span alone decides.
Reads, writes and linearizable reads all carry their client's position. A replica whose log has something else there, as after two disks went back unnoticed, gives that client an error and serves the others.
So does one that no longer remembers the span. A token with another position than the session's own is checked too, which costs a read one more call, once, and a write too if several are waiting. The error lasts until the shard has a new epoch, or the session or gateway is started again.

A replica keeps the 16,384 hashes after each other replica's mark, in its snapshots too, and a leader opens a new span when it loses a follower or has it again. That nearly always tells an absent replica from a fork.
A leader sends it nothing further on without first saving an *offer*, so one that no hash can judge, and that has more than it was offered, counts as another log.
If it has no more, as when it died just after a snapshot, or if the leader cannot ask its other peer, the absent one sets its data aside before a snapshot replaces it. So does a running replica that finds that it has gone back.
A leader that finds another entry of its own term in the place of an uncommitted one is such a replica, also if it has restarted since. It counts as one bad disk, and the other two go on.

## Nonces

The log tells late, and some hypervisors never tell. So nonces must be safe without being told.

| a nonce also takes | for each send | |
|---|---|---|
| bits from `getrandom` | 310 to 400 ns | The kernel's generator is in the image too, and repeats until the same late interrupt. |
| the clock | nothing | Two copies resume from the same reading, so only jitter would part them. |
| a MAC of the datagram | not measured | It needs no randomness that is fresh. [It is used](bugs/nonces-repeat-after-a-restore.md) where there is no `RDRAND`. |
| **bits from `RDRAND`** | **32 to 35 ns** | Nothing of it is in memory. |

The salt is drawn after a batch is packed. An image taken between the draw and the send repeats the salt, but with the same
plaintext, which is only a duplicate datagram.

The salt takes no more bytes: each incarnation gave up 32 of its 128 bits. They needed that many only to keep nonces apart,
and a nonce now has 160 random bits.

Those figures are from `cargo run --release -p oncue-host --example salt_cost`, on a busy AMD EPYC, and were the same with 8 threads.
In those runs, looking at the word took under 1 ns, and one small send on loopback 3,100 to 3,500 ns. Intel processors with the
microcode against SRBDS are reported to be far slower at `RDRAND`. We had none to measure.

## Not tested

No real hypervisor restored anything. The tests give real processes plain files in the formats of the two devices, which we
took from the kernel's source. A real `/dev/kmsg` was opened and followed, but held no restore while we watched. We had no `/dev/vmclock0`.

## The salt as it was built

On x86-64 the salt comes from the processor, which no image holds, so two copies give datagrams
of the same number the same nonce with a chance of 2⁻⁶⁴. Elsewhere it is SipHash-2-4 of all that the send holds and of its destination, keyed by the kernel. The kernel
may repeat itself after a restore, but two sends that differ still have that same chance, and two that do not are only a duplicate.

## What no replica can tell

This is the limit for a shard with nobody outside it: one in a cluster of three servers, or one whose [recorders](../docs/recovery.md#recorders) cannot reach it, or saw nothing of what it lost.

Two machines that are restored from images of their memory are two bad disks, which promises 1 to 4 do not cover. Even so, they refuse a client that has seen what they lost, and a third replica that has it stops them,
for as long as they [remember](../docs/recovery.md#diverged-logs) an entry between the fork and that position. A hash that differs is missed once in 65,536.

No replica can do so for ever. Nothing in an image says when it was taken, so a fork may be at any entry. Suppose that a replica's state accepted every position of its own log, and no other.
Then its whole log could be read back from that state: from the start, try each possible next entry, and ask whether the position that it gives is accepted. So the state would be as large as all the writes that were ever made.
One that may miss now and then still needs some bits for every entry. In any smaller one, two different logs leave the same bits, and a position is sound after one and lost after the other. The replica must then refuse sound clients for their age, or answer both.

Asking the client to take a new position is no way out. Nobody has the entry any more against which the old one could be checked, so taking a new one is answering both. Nor can the third help, since it was away.
What is left is a sign from outside the images, and there need be none: their clocks are in them, and so may be every client that writes. Until one comes, the restored pair goes through the very steps of a sound one.

So a replica [heeds the signs](bugs/restored-images-ignore-the-signs-of-a-restore.md) that do come: a client with a lost position, a pause, and a wall clock that is set forward. Ordinary faults give those too, so it only pins its latest entries, and [refuses nobody for them](bugs/a-clock-step-refuses-sound-clients.md).
With no sign or a late one, and within a span that it remembers, [it answers](bugs/restored-images-pass-once-their-fork-is-forgotten.md).
A third replica is another matter, since there is only one, and the pair can remember [what it was offered](bugs/a-third-follows-images-that-forgot-their-fork.md). One that has more stops the shard.
But one replica alone cannot know what the other has sent, so if that is away the third keeps a copy of its data, and follows.
