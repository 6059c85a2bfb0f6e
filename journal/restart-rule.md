# Restarts with a disk that may be old

**Problem.** Raft assumes that a disk remembers. Ours may come back old, empty or corrupt, and an old one passes every checksum.

## The first rule: every start is suspect

We chose it over rejoining under a new ID, which has no quorum after a power cut. A replica that started was admitted by the other two, or all three held an election.
It was safe, but at `c8fc864` it failed eight of nine scenarios with real processes:

- Beside one dead server, any restart of another stopped its shards. A fleet of 1,000 always has a dead server.
- An operator's choice began a *history*, numbered by a local count. A server that had been chosen twice outranked a later choice, and on its return two healthy replicas erased their saved writes.
- Every cluster began at history 0 and term 1, so Raft spliced unrelated logs. Three empty disks founded a shard.

## The rule now

A disk that is proved current resumes; any other is admitted as before; epochs come from the map. `docs/recovery.md` states it.

| where the proof could live | covers | against |
|---|---|---|
| a nonce left with a peer at a clean stop | deploys and planned reboots | Not `kill -9` or a crash. It must be left with exactly one peer, or it can be spent twice. |
| a count in etcd | everything | Puts etcd on every flush. |
| **a count of flushes in a tmpfs** | every restart of the process | Not a reboot. One small `pwrite` a flush. |

Only the last was built. A reboot beside a dead replica still waits, and `/can-stop` says so beforehand.

**A local proof is not enough.** It says that the disk is what this machine's last process left. The server's name may have run on another machine since, and saved writes
there. So the log names the disks that may vote, and a disk stops counting as soon as its successor is in the log. A peer's own claim to be trusted no longer counts for anything.

**The proof's folder has a random name.** It was `oncue-` and the user's id, and the server rightly distrusted one that another user had made. But then any user could turn
proofs off. Refusing to start would have let them stop the server instead, and files with no folder can be given a second name by others. So the server looks for a folder that it owns, and makes one if there is none.

**Damage voids the proof.** The hard state now holds the log's last index, and each flush a digest of every shard's hard state, since the log's library drops files before a hole without a word.

## What the model found

This is the model as of `2b30903`, and [restart-model](restart-model.md) has what it gained since. It was written apart from the code, and had moves, a rank that runs on two machines, and the operator's commands.
The default run searched 13.5 million states in 25 s on 8 cores, and `--ignored` 113 million. One search, of a forced epoch beside a second machine with three terms, was stopped at 36 million. It left out reads, snapshots, unflushed writes and timers.

Five of the rules that it rejects were in our first design, or in our code:

| we believed | steps to a loss | the fix |
|---|---|---|
| It is enough that only suspects vote in a recovery election. | 11 | A voter can apply an *earlier* admission of its disk, and be trusted without knowing of the election. So a vote voids all admissions of earlier terms. That also spared it a new name. |
| A chosen replica needs only a majority once its log is not empty. | 16 | A founder's log stops being empty. The quorum is fixed when the epoch begins. |
| The operator's call may be repeated. | 10 | The replica may have lost its disk in between. It is repeated only after `Busy`. |
| Any later epoch may be obeyed. | 12 | A late call, from before the map was restored, pulled a replica out of the live epoch. It must be in the epoch that the operator saw. |
| A roster that cancels a move is a fact like any other. | 15 | The old epoch acted on a roster that its log never committed. The roster carries its epoch. |

Others that it rejects, with their steps: trusting any disk (3), founding from empty disks (3), a suspect acknowledging its own admission (5), a recovery by two (5), no fence (7),
a fence that ignores unapplied entries (7), separate admissions for the voters (11), and joining any peer's epoch (15), which is the bug that we began with. `rule.rs` lists them all.
One that it does not reject is joining an epoch on the word of an empty peer. We keep that check, so that nothing is set aside once the chosen disk has died.

## What we meant to delete, and could not

We hoped that the rule would replace the stamp, the marks and the roll call. It replaced only the histories.

- A reboot takes the proof. After one, only the stamp tells a log that was cut short, and only the marks tell two old disks.
- We did delete the roll call, leaving the stewards as the only witnesses against a shard's former servers. The black-box audit demands both that a power cut cost under five seconds and that a
  witness who answers after 3.5 s be in time. Only asking can do both, so we put it back. It now delays nothing but recovery elections, and is always on.

So the store's code is longer than it was, and not shorter.

## One rule for evidence

A review of `2b30903` broke the rule above in five ways, on real processes or by reading. Three lay in seams between guards: the marks guarded only the recovery election,
which a proof bypasses; and the roll call and the stewards spread rosters, but not epochs. So there is now one rule. **Evidence that the shard has moved on without this disk
stops a replica, proved or not, and stopping erases nothing.**

| what went wrong | now |
|---|---|
| Two servers were copied to new machines and rolled back. Their proofs fitted, and they overwrote the third. | Every replica holds every message's marks against its own disk. |
| A pair that `trust` had overruled came back, and saved writes for a client with the new map. | A later epoch stops a replica, whoever tells of it, and requests carry their client's. |
| A snapshot of given-up writes passed until the chosen replica had written its own. | The choice records how far an inherited snapshot may reach, so there is no window. |
| A leaver erased the last copy. | It always sets its data aside. |
| An admission that could not be committed shut out a good disk. | It waits for an answer from the new disk, and for room on the other two. |

**Marks.** We first meant only to compare the log's length with its mark. But a pair that runs unheard for a moment outgrows that. So a mark also has the entry that admitted the rank's latest disk.
A pair cannot outgrow that one, since it cannot admit a disk without the third. A replica that has applied something else at that index has *diverged*. It could set its data aside at once,
but it may hold a month of writes and the third a minute, so it waits for an operator. We had not seen that its own marks are then poison: in the simulation they accused a sound disk that was put back. They are now ignored.
The model then found that a pair which only holds elections applies nothing, so has not diverged, and yet has the latest term. In 16 steps it won a recovery election. So a log that lacks a committed admission is now passed over.

**Epochs.** The first rule ignored a peer's later epoch, because it may be one that was overruled before the map was set back. A replica cannot tell that from being overruled itself. Stopping is safe in both cases,
and costs an operator's command in the rarer one. Giving up data still takes the map's word. A read carries its epoch in the position that it already had, so it is no longer. It stops no replica, since positions also come from tokens.

**Which incarnation is alive.** Requiring an answer before an admission was not enough. Each greeting from a former machine also made its peers forget its successor. Keeping the known incarnation until it falls silent
would delay every restart by 220 ms. So each message echoes the number of the last one heard, and of two incarnations the one that has heard more wins. The same echo shows that a new disk has answered.

**What a leaver may erase.** Twice we had tightened the conditions: the same epoch, then the same two peers, then every earlier move in its own log. None says that the peers still have their disks, and nothing that a leaver knows could.
So the conditions are gone. Pruning counts the server's running time. By the wall clock, a machine that is started after a month to recover its data would delete it at once.

**The roll call and the stewards** now make one exchange, of one type, which enters a replica in one place. Both still begin it. Only asking lets a power cut end as soon as all have answered, and only the stewards
can reach servers whose map names no witness.

**The code grew again**, by about 270 lines in the store and its server, comments included. The erase rules, one of the two ways to adopt a roster, and the snapshot's window went. But each stop needs evidence that was not carried before:
the second half of a mark, the echo, and the client's epoch. And what is never erased must be pruned.

## From the first version

The simulation was shown to fail with seven planted bugs, each within 18 seeds. A recovery election asks only the incarnations that were present when it began, and each only once;
a resend would be a natural change, and loses data in 11 steps. Giving the chosen replica a very high term does not work either, since another may have *applied* entries that it lacks.
