# Grants in place of the gates

**Problem.** A write's handler only hands it on, so the transport cannot see its queue. A second controller, the [gates and their ushers](../docs/control.md#concurrency-limits-for-writes), holds writes back instead.
It is 1,100 lines with 58 constants, and it [refuses part of a light load](bugs/gates-close-on-servers-that-wait-for-cpus.md) where servers wait for CPUs. Simply removing it left a tenth of the saved writes in a flood.

**Outcome.** The design below lost, and the gates stay. Commit `13521c5a` has it, with `NO_GATE=0` to run the gates in the same program.

## The design

- The write method has a line, a controller and a cutoff of its own. Its predicted start is `open writes × time between saves − an allowance`, which by Little's law is what a new write would wait beyond that allowance. Some places are always free.
- Writes draw a priority like other calls, so callers shed them under the cutoff. No attempt passes a gate.
- A second form also refuses a write that has less time left than the mean save and some mean deviations, both in the deferred line and in the handler.

## On shared CPUs

Four servers on two CPUs, 40 shards, one gateway, and connections that send pipelines of 32 small writes and rest for 5 ms after a failure. Other programs kept the machine at a load of 80 to 160, and the builds had debug assertions. Each cell is one run of 1.5 s.

| allowance, free places, deviations | 4 connections: refused; timeouts | 32 connections: saved a second | their timeouts |
|---|---|---|---|
| the gates, in four runs | 7 to 43%; 0.02 to 0.6% | 6,200 to 18,000 | 0.09 to 0.5% |
| 4 ms, 16, none, in two runs | 4%; 2.6 and 3.1% | 10,200 and 6,200 | 19 and 16% |
| 2 ms, 8, none | 3.6%; 2.0% | 9,300 | 18% |
| 8 ms, 64, none | **0.01%; 0.07%** | 14,900 | 18% |
| 8 ms, 64, five | 18%; 3.2% | 6,600 | 11% |
| 5 ms, 32, eight | 27%; 2.2% | 12,800 | 2.4% |

The promise is 0.4%. The median pipeline took its whole 40 ms. We read that as the deferred line's doing, but did not trace it: it is eldest first, and grants until an eighth of the timeout is left, where a save took a quarter.
A write that waits at its gate has not been announced, so giving it up is free and certain. A deferred one becomes `Busy` only if a starved server's refusal arrives in time.
The margin cut the timeouts, and brought back the refusals of a light load. So those come from the margin, whoever keeps it.

## On CPUs of their own

The audit's flood of four servers, with the last row's settings, in three alternating runs on a machine that ran nothing else but lost 2 to 10% to its hypervisor at times. These are thousands saved a second.

| connections | 4 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| gates | 12, 12, 12 | 31, 30, 32 | 45, 47, 53 | 40, 58, 52 | 63, 66, 31 | 59, 87, 41 |
| grants | 7, 11, 11 | 12, 31, 30 | 27, 56, 48 | 39, 51, 50 | 43, 56, 27 | 50, 37, 35 |

Both had 0.1% of timeouts or fewer, and no election. The gates kept 80% of their best rate in two runs, and the grants in one. So there was no collapse, and a further try is worth making: grant the newest first in an overload, and keep a write's credit until it is answered.
The simulated floods in `crates/store/tests/flood` play the transport, so they could not judge this design. They would have to be moved onto the real one first.

## What the gates gained instead

- **A stall is no flood.** A server that woke from a pause answered attempts that had taken hundreds of milliseconds, and its usher gave their callers a rest. One caller then refused that server's writes for 303 ms, with no attempt to learn that the lead had moved.
  Attempts that sat through 20 ms without any answer are no longer counted, and a flood needs a slow attempt that came after the first was answered. A caller could also reach a rest of 500 ms from one stall, by doubling it for each attempt that was open; those now count as one.
  None of these gains was timed by itself.
- **One slow flush is no trend.** After a stall of 400 ms the gate's margin was five sixths of a timeout of 1 s, so it refused what had waited behind that flush. Two tests of pipelines failed so when every flush was held up for that long. One round trip can now raise the mean only fourfold, or to 40 ms.
  The test of a dead shard then passed three runs of three, where it had failed all. A long pipeline to one key still had a write refused in both runs at 400 ms, and in neither at 210. We suspect the rests that silences double, but did not trace it.
- **A late write no longer shortens an attempt.** One that joined a waiting writer with 10 ms left gave the whole attempt that deadline, and the silence closed the gate.
- **A full gateway starts its newer requests.** Its line stood at 30 ms, so all that it started had 10 ms left, and the gates, which needed 15 to 25, refused it all.
  With 256 connections on the shared CPUs above, `67ca83f` saved 1,074 a second. These two changes together took 137, 231 and 371 to 1,595, 818 and 1,393, and changed nothing that stood out with 4 or 32 connections.
  That is [still a collapse](bugs/flood-on-shared-cpus-times-out.md).
- **Wrong guesses.** Letting an idle gate always try gained nothing. A margin of half the timeout at most, or of three deviations, saved about half as much again at 256 connections, and had 1.3 and 1.5% of timeouts at 32.

The simulator now runs the gates, the ushers and the engine's limit. It does not charge the engine's work to a core, or end an attempt early when its server has been replaced.
On `faults` with eight servers at a fiftieth of the load, before the last of the changes above, its longest gaps were 26 and 27 ms in two seeds.

## Second and third designs

All runs here were on a machine that other programs kept at a load of 20 to 100, with debug assertions. Builds were compared by running the audit's flood on each at the same moment, on eight CPUs each.
The *light load* is `a_few_pipelines_to_servers_that_share_two_cpus_are_not_refused`. Counting showed that three fifths to four fifths of the gate's refusals there were for the margin, and the rest for want of a place.

**No window** (`bd113a70`, `WINDOW=0`). Only the server's turns and the merging of each writer's waiting writes pace small writes. In two runs the light load had 1.4 and 3.9% refused and 0.27 and 0.11% of timeouts, against 1.0 and 3.8%, and 0.01 and 0.12%, with the window.
With 300 callers 6.5 and 3.9% timed out, against 3.9 and 3.7. So the window costs a light load nothing, and removing it gained nothing. A server also cannot see a caller whose own cores are full, or large requests that never arrive whole.
We also worked through a server that keeps a virtual backlog and has no rate to estimate. With a thousand callers its feedback takes 100 ms to act on a queue of 5 ms, so it needs the rate after all, and is the usher again.

**Refuse only when full.** A gate with room sends whatever could be saved, and leaves the judgment to the leader's own forecast. These are the shares of timeouts in the audit's `flood`, from 16 to 256 connections, each with the old gate's in the same minute.

| a full gate's margin | timeouts, % | the old gate |
|---|---|---|
| 85% of the timeout, once a fifth of the writers are refused or 4 to 6 silences are owed (`553f72b2`) | 0.2, 0.3, 0.4, 0.9, 0.6 | 0, 0, 0.1, 0.1, 0.2 |
| **the mean and five deviations, once 2% are refused or two silences are owed** | 0, 0.1, 0, 0.3, 0.2 and 0.2, 0.3, 0.2, 0.3, 0.3 | 0, 0, 0.2, 0.1, 0.1 and 0, 0, 0.3, 0.1, 0.7 |

Without counting silences at all, `swamp` had 0.5 to 2.8% of timeouts. We had hoped to drop the deviation, but it is the one measure that rises before the first timeout.
What went is the fit of time to number open, the rule for an idle gate and the clamp on a stall's samples. The places that a gate may keep now shrink by the share of writers that it refuses, which needs no threshold of demand.
With 256 connections the new gate saved from half to twice what the old one did, so the noise hides any difference there.

A refusal must not count as proof of a full gate when the margin itself caused it, or when the server saves nothing. The first keeps a gate shut for good. The second made a pipeline to dead shards wait again and again, since its writes were refused too early to pass for silence; that is read from the code, after one test failed.

A release build then had 0.44% of timeouts with 256 connections, at 122,000 saved a second. A silence counts once, though its request may hold dozens of writes, so the margin now also holds wherever requests of a kilobyte meet a queue.
The one run after that, on a busier machine, had 0.41%, so its gain is not shown. No run of these designs had a quiet machine. [A trace of those timeouts](flood-timeouts.md) later replaced that rule.

## The rules of the gates

With many shards the cores fill before any one line does, and refusing a write costs them nearly as much as saving it. So the excess waits at its sender: a `Cache` has a **gate** for each server, which limits the attempts that are open there.
The numbers are in `crates/store/src/gate/`.

A caller cannot tell a slow server from a flooded one, so the server's **usher** watches all callers' attempts, and adds a notice to each answer:

| it says | which is |
|---|---|
| how long the replica held the attempt | The rest of the attempt's time, less the path's round trip, was spent in queues for cores or links, at either end. |
| the places that the caller may keep | Its share of 32 open attempts, which are no flood however slow they are. None while a queue stands. |
| how long to rest | Only in a flood of callers that mostly have one place each. They are given turns at 90% of the rate that was being served, which then grows until there is a queue again. Attempts that sat through a stall of 20 ms or more are not counted, and one burst of slow answers is no flood. |

- While attempts queue for under 1 ms on average, the gate's **window** doubles with each round trip. So a slow disk closes no gate.
- Otherwise the window moves, by up to a quarter in a round trip, towards where attempts take a third of their timeout, or a fifth if too many go unanswered. It keeps the places that it may, less the share of its writers that it refuses, until attempts take about half of their timeout.
  Silence halves the window, and at one place it doubles the rest. Unless the server has told of a flood, a rest is at most a third of the time since its last answer. An attempt takes a place for every two writes.
- One attempt of 40 KiB or more may be too many. If those fail or are slow at a full gate of one place, it leaves a **gap** of up to 500 ms between them. Each quick save takes some off, and small writes pass meanwhile.
- A shard that stays silent while another's write is prompt, with no answer having met a queue for 100 ms, is *stuck*. It has four places beside the window, and its silences are not counted. Until that is known, a shard that has not been silent may pass.
- A gate with room sends any write that has as much time left as the quickest recent save took. Once 2% of its writers find no place, or over 1 in 1,000 go unanswered, a write needs an attempt's mean and five mean deviations, up to five sixths of its timeout. Any other is `Busy`.
- Where even that save took over an eighth of the timeout, or attempts queue and take a fifth, every writer waits for up to a millisecond, so that a pipeline's writes to a shard share one attempt.
- Shards take turns. Within a shard the oldest goes first, unless some are being refused: then it is the one with the most time left.
- A process keeps one waiting writer for each 15 µs of the timeout, and refuses further ones at once. A gate that has refused one over 4 ms late keeps an eighth as many for 100 ms.
- An attempt has 12 ms, or longer at a server that is far, slow or has a queue. A patient caller adds three times the mean, up to 300 ms. Neither a refusal for load nor the silence of a server that is saving other writes, or has told of a flood, sends it to another replica. A server that is away holds nobody at its gate.

Linearizable reads pass gates of their own in the same way.
Replication does not pass a gate, and meets only the short queues that the gates leave. Once its frames take over two round trips, a link keeps about three small ones on their way, and what comes meanwhile shares the next.
