# Restarts with a disk that may be old

**Problem.** Raft assumes that a disk remembers. Ours may come back old, empty or corrupt, and an old one passes every
checksum. The library panics in some of those cases and silently loses writes in others.

**Options.**

1. Rejoin under a new ID through a membership change. It is the usual advice, but it needs an operator or an outside record to
   tell that a disk is old, and after a power cut there is no quorum to make the change.
2. Treat every start as suspect, and keep the IDs. One rule for every disk, and no detection needed.

We chose 2; `docs/store.md` states it. Two things made it small. The leader sends a suspect nothing until its admission is
committed, so the library never sees an acknowledgement that must not count. And recovery after a power cut is an ordinary
election that needs all three votes.

**The model.** It is checked with stateright. All the bounds cannot be large at once, so they take turns.

| terms | entries | restarts | delayed messages | states |
|---|---|---|---|---|
| 2 | 2 | 2 | 0 | 576,824 |
| 2 | 2 | 1 | 1 | 530,897 |
| 2 | 1 | 2 | 1 | 1,225,989 |
| 3 | 2 | 1 | 0 | 998,652 |
| 2 | 2 | 2 | 1 | 5,366,182 |
| 2 | 3 | 2 | 0 | 1,094,526 |
| 2 | 2 | 3 | 0 | 3,027,530 |

The last three run only with `--ignored`. Three terms with two restarts did not finish in the time that we gave it.

| weaker rule | steps to a lost write or two leaders |
|---|---|
| trust the disk, as plain Raft does | 3 |
| trust a replica once it reaches the commit index | 7 |
| let a suspect acknowledge its own admission | 6 |
| reform with two of three | 5 |
| repeat a reform vote when asked again | 6 |
| let a reform ask a replica that restarted after it began | 8 |
| the shipped rule, with two bad disks | 7 |

**What the model found.** The last weaker rule but one was our own first model, and we believed it safe. A candidate gets one
vote. The third replica then wins a higher term, commits a write, and loses its disk. Asked now, it votes for the old, lower
term. The code happened to be right, because it binds its requests to incarnations when the reform begins and never sends them
again. Adding a resend would have been a natural change, and would have lost data. It needs three terms to show.

**What the simulation found.** A new shard could stop for an operator. If the first leader crashed before its own admission
was applied, its disk still counted as empty, and one more empty disk made two. Now everyone who takes part in a reform of empty
logs counts as whole. One case remains on purpose: a damaged disk beside two empty ones stops even a shard that never formed,
since it looks just like the loss of all three.

**Can the simulation fail?** We planted seven bugs in the code, one at a time: trusting a restart at once, acknowledging before the
flush, keeping no results, running an older request, `Busy` after an unknown attempt, keeping a restarted follower's match index, and
a reform by two. Each was caught within the first 18 seeds.

**The operator's choice.** We first meant to give the chosen replica a very high term and let Raft overwrite the others. That fails
when another has *applied* entries that the chosen one lacks. So a choice starts a new *history*, and a replica that hears of a
later one discards everything.
