# A model that can see two rolled-back servers

**Problem.** The model of the [restart rule](restart-rule.md) passed `2b30903`, where a rolled-back pair overwrote the third replica and an overruled pair saved writes that then vanished.
It could not have seen either. It had one twin (a rank's second machine), no marks, and no clients. And since `91d27a5` most of its searches allowed one ordinary election and one recovery election in all.

## What changed

**Elections.** Only the terms limit them again, so the first model's bounds are all back. We had taken the limit to be the price of a larger model, and it was not: the four plain searches need 4.5 million states together.
Nothing is counted where there is no limit, so states that differ only in a count are one. This found nothing new.

**Marks and two twins.** A server can *migrate*: it stops, and starts on another machine with a copy of its disk. The first machine keeps its proof, and may wake at any time.
Marks multiply the states, so only some searches have them.

**Clients** have the map's epoch, and write and read. A linearizable read is a round of heartbeats, which must never pass on a leader that is behind. In the searches with clients the operator
first tells a second replica of the epoch, as the code does. Without that, the old rule fails in a way that the real one could not.

**The limit is an assumption**, in `bad_disks.rs`. Two rolled-back machines may both act only once one of them, on waking, has heard from a replica that knows better of both.
Some searches drop that and let the pair *fork*. They check what is left: each of the two stops when it hears, and a third replica that knew of both admissions keeps its log.

## What it found

The steps are those of one run. A search on several threads does not always find the shortest way.

| rule | steps | what happens |
|---|---|---|
| `2b30903` | 10 | Two servers migrate and are admitted. Their former machines hear the third, and elect one of themselves all the same. |
| `2b30903` | 6 | A twin stands in for `trust`. The pair that was left behind saves a write for a client with the new map. It also shows that client what was given up. |
| the new rule, as first written | 16 | One of a forked pair hears the third, and stops. As a suspect with the latest term, it then wins a recovery election and overwrites the third. Now a log that lacks a known admission is passed over. |
| the same | 13 | A suspect hears that it is outdated, then applies an admission, and is trusted until the next message. Now the marks are checked at that moment too. |

The first two begin from a healthy shard, and are kept as tests that the old rule fails. Six rules that each lack one of the new clauses fail too.

It also showed two limits of the protection against a fork. A third replica that knows only how much the twins have flushed, and not of their admission, follows the fork's leader.
So does one that voted in a recovery election of the former machines before it heard of the twins.
Both are [mended](bugs/the-third-replica-follows-a-fork.md), and two further searches let the pair fork although the third knows of no admission.

One clause is now only a precaution. A roster carries its epoch, and without that the model lost a write. Now it does not, in 35 million states, because an old copy of the map no longer undoes the news of an epoch. With that put back, it fails again.

## Wrong guesses

- **That a rank is mended once its new machine is trusted.** Its former machine may have voted in between, which the new one does not know, and then a second rank's former machine gave a term two leaders. That is two bad disks at once, so a rank that was rolled back stays bad in the model.
- **That knowing of any entry which a disk lacks is knowing better.** A mark is an index, so a disk with an uncommitted tail passes it. The assumption now names what the marks can tell: a log that is too short, or a later admission.
- **That a leader may admit any disk, since that asks more of the rule.** A fork then admitted the third's rebooted disk, and passed for the shard. So safety does rest on the leader's having heard that disk, marks and all. The code and the model both require it.

## Bounds

Each search has two terms, two entries and no limit on elections, unless it says otherwise. Restarts are those without a proof. States are in millions.

| default | states |
|---|---|
| two restarts; one and a delayed message; two and a delayed message, with one entry; one in three terms | 0.6; 0.9; 0.8; 2.1 |
| marks and a restart | 3.0 |
| a twin and a restart; a follower's twin in three terms; the leader's | 4.1; 11.2; 14.1 |
| two migrants and one entry: with the leader; two followers; with a fork | 1.7; 4.1; 2.0 |
| from a pair that is already replaced, in three terms: told; with a fork, two elections and one recovery election | 0.2; 3.9 |
| clients, a forced epoch and a twin, with one entry and one election of each kind | 10.1 |
| five with a move | 8.4 |
| two with a founding, of which the one with a twin had only three recovery elections then, and [now has no limit](strict-tests.md) | 3.7 |
| three with forced epochs | 13.3 |

That is 84 million states. The whole run, with the weaker rules, took 142 s on 32 busy cores, 27 minutes of CPU time and 7.8 GiB.
Ten searches with [an invitation](bugs/one-death-in-a-move-stops-a-shard.md) came later, and add over 25 million. Those with twins, marks, a delayed message or an operator have one election of each kind at most.
`--ignored` adds searches of up to 35 million states each. The first model's wide bounds are among them, with no limit on elections.

Three searches did not end, and had found nothing when they were stopped. All are forks from a replaced pair: with no limit on elections (32 million), with a restart (33 million), and in four terms (16 million). The first and the last were of an earlier form of the fix.

It still leaves out snapshots, timers, unflushed writes, images of memory, and which of two incarnations a replica takes for the living one. A replica's marks survive every restart that keeps its disk, where the code may lose the latest.
