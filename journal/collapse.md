# Running past capacity

[The control loop](../docs/control.md) says how it works now. *Goodput* is pages' worth of calls answered within 2 ms, for each server and second.
Figures are single runs unless it says otherwise. The real ones are from an AMD EPYC guest that became a quarter slower in the course of one day, so compare them only within a table.

## The problem

`swamped` is one server of 8 cores under 2,000 callers. Offered twice what it can do, it answered between 8 and 1,091 pages' worth in time, and up to half of the calls timed out.
Callers shed only while reports of load arrived, and an overloaded server is the one that cannot report. Silence drew 1.7 probes for every call.

We took that for the whole cause. It was half. The other half was in the server: it had a second stable state, in which it spent its sends on everything but answers.

## Only answers may cost answers

With shedding turned off, a simulated server that can answer 1,450 was offered 1,500. It made 178,000 sends for 24,000 answers.
"Spare time" had meant that the socket was empty, but a lane whose queue of requests is full empties its socket too. Each refusal took the place of an answer, which deferred one more request.

| simulated `swamped`, credit but no cutoff | goodput at 1,500 | at 2,000 |
|---|---|---|
| refusals and notices whenever the socket is empty | 143 | 158 |
| not while the service has a queue | 556 | 309 |
| and pongs neither, which were 29% of the sends | 1,265 | 1,187 |

Refusals that only ride on other sends often come too late. Giving one in eight answers' sends to a refusal took timeouts, on cores that stall 14% of the time, from 0.07–0.12% to 0.005%.

## Three designs

| simulated `swamped` | goodput at 1,500 | at 2,000 | at 3,000 | timeouts at 2,000 |
|---|---|---|---|---|
| **credit alone**: callers send only as answers come | 1,265 | 1,187 | | 0.8% |
| **a cutoff steered by the load**, with credit, before the fix above | 1,117 | 767 | 762 | 0.18% |
| **a cutoff steered by a rate**, with credit, before that fix | 1,069 | 1,060 | 1,097 | 0.04% |
| the same after it | 1,445 | 1,559 | 1,525 | under 0.03% |

*Credit alone* needs no report and does not collapse. But calls wait at their sender first come first served, so every page gets a hole and every refusal is late.
It stays as the guard for a server that cannot be heard. It was only simulated.

*A cutoff steered by the load* is the controller that callers had, moved to the server. It swung between too many pages and far too few.
The load is near zero up to about 95% of the cores, and then jumps to one, so it gives no hint of how far away capacity is. A step that recovers from a surge in 200 ms overshoots every time.

*A cutoff steered by a rate* splits the two jobs. The rate of arrivals is proportional to the share that is taken, so that loop can be fast. The rate to aim for starts as what was served while the queue
never emptied, and then moves slowly. A lag of 15 ms had 0.14% timeouts where 30 ms had 0.31%. A target load of 0.25 suits single calls best, and 0.5 suits pages on small servers (1,226 whole pages against 921), so it is 0.4.

## When an overload begins and ends

A queue that never empties is not enough: callers that wait for their answers keep one for ever, and the old loop shed them. So a deadline has to be in danger too.

A cold start at 2,700 pages a second leaves a backlog that does put one in danger. The cutoff then shed 1 to 2% of the calls for half a second, on a server that could take them all.
Faster recovery cost timeouts in a real overload. What worked is to lift the cutoff soon after a short overload and seldom after a long one, as one backs off a retry.

Prompt requests pass deferred ones, so such callers can starve most of their own calls. Letting a request in after half its time cost a quarter of the goodput in an overload (1,154 against 1,567), since
each one made a prompt request late. So it is done only outside an overload, and only when the whole line is short. That still left `steady` at 2,700 with up to 4% of its ranking calls late.

What brought that load back was to grant prompt requests into a queue of half the limit, and not a quarter. It costs 5% of the goodput at 3,000 on `swamped` (1,449 against 1,518).

| `steady` at 2,700, simulated | seeds of six that hold the SLO | a closed loop of 40 calls |
|---|---|---|
| a quarter of the limit, and starving requests let in | 0 | all answered |
| half, and no rule for starving requests | 5 | 559 calls fail |
| **half, and starving requests let in** | 4 | all answered |

## Whole pages

Each service has its own cutoff, and the scheduler shares cores fairly, so the costliest service is cut hardest: to 31% when 72% of pages could be whole.
One cutoff for the host would let a flood shed its neighbours. The caller knows what the server cannot, which is whether the rest of a page is still worth having. It refuses a page whole once two of its services are overloaded.
A service that this relieves stays on the host's list, or it would leave and come back every few milliseconds.

## Storms

| simulated `hot-cpu` at three times its rate, 3 servers, the first 40 ms | probes | hedges | moves and retries |
|---|---|---|---|
| the first version, as shares of the calls | 90% | 22% | 31% |
| no moves once an eighth of attempts move; a hedge is not pressed while its call is in line | 66% | 9% | 5% |
| no probe for a call that is in line at a server that is being heard | 9% | 1% | 3% |

Brief reads are no longer sent on for a queue of cores, since that costs as much as answering them. A stall of 30 hot servers at once then had no timeouts, and 97.5% of pages were whole.

## What an attack found

An app that was written without sight of this design broke the first version in three ways.

- **A caller whose own cores were full collapsed**: no page was whole at twice its capacity. Its calls waited for credit, and that wait did not count toward its own cutoff. Now 630 to 920 pages a second are whole at up to five times its capacity of about 900.
- **So did one whose link was full** of responses of 1 MB: 16 of 3,923 were answered. Calls were held for a window's worth of their response and not for all of it. Now 650 to 690 are.
- **Slow handlers held all of a session's credit**, so calls to an idle neighbour were refused. A response is too late a sign of receipt. A prompt pong now returns the credit.

With deadlines of seconds it found two more. Every waiting attempt looked at its session each millisecond, so tens of thousands of them made other calls a second late; the gaps now grow.
And one slow call kept the records of all later ones at the server, until their table was full; old finished records are now swept.

Running the host tests on a crowded machine found two hangs. A read that had been sent on to a dead replica could not come back. And a long message could lose each probe's credit to a halving before it was spent.

## A cutoff that swung

On real cores 0.3% of calls still timed out. We logged the queue and the cutoff of a slice of `swamped` at 2,000, on an Intel guest, and saw a cycle of 230 ms: the limit crept past capacity, a queue of 5 to 8 ms
grew within 20 ms, and it took 60 ms to go. The limit integrates the load and the queue integrates the excess, so the loop needed a term in proportion to the wait. It had one, but too weak.

| real `swamped` at 2,000, one run each | goodput | timeouts |
|---|---|---|
| a wait of 15 ms halves what is let in | 1,163 | 0.27% |
| and a refusal gets its own send only near its deadline | 1,113 | 0.29% |
| and the limit rises more slowly without a queue | 1,178 | 0.28% |
| **a wait of 4 ms halves it** (now 3) | 1,194 | 0.015% |
| 2 ms, with the slower rise | 1,073 | 0.007% |

We had guessed that the timeouts were refusals which found no send. The second row says that they were not.

That made a cold start at 2,700 shed for longer, and three more things came out of it.

- **Callers never heard that an overload had ended.** The server just stopped naming its cutoff, so each caller kept the last that it had heard for 250 ms.
- **A young limit is too low,** since it is what was served under a backlog. It is now doubted in proportion to the overload's age. Simulated `steady` at 2,700 held the SLO for 6 seeds of 6, against 2.
  Lifting cutoffs after 4 times the overload's length, and not 8, did as well there, but cost `swamped` up to 15% of its goodput. Holding a cutoff in proportion to how much it sheds was worse at both.
- **A test of a cutoff should be short.** The limit used to rise over hundreds of milliseconds, against the stronger term. It now doubles in 20 ms, and the dip lasts a third as long.

Just past capacity 0.1 to 0.4% of calls still timed out. There only the ranking service has a cutoff. Each time that its limit overshot, the caches had a queue for 46 ms before their own overload began, and this time
the timeouts were refusals that found no send. In three runs at 1,340, one refusal for 3 answers had 0.04 to 0.12% of timeouts, against 0.02 to 0.13% for 8. Doubting a limit after 1 s, and not after half of one, then gave 0.03% in each. We ship 4 and 1 s.

## A second attack

Another app, with three dependent rounds, nested calls and floating cores, found no wrong answer in 800,000 writes. It found these.

| | cause | change | before, after |
|---|---|---|---|
| Offered 20 times its capacity, a caller's outcomes were late | A lane's mail was bounded in pages and not in calls, and one busy thread's mail passed the others' | Bounded in calls, by their timeout, and taken in turn | 2.5 s at first, then 260 ms, now 37 to 66 |
| A full caller kept two thirds of its best | A page's own time to leave counted as a queue, so the load was just the share of time spent on pages | That time is not counted | 1,511 and 2,148 whole pages a second |
| It recovered in over a second | The limit hurried only with no queue at all, which pages never leave | It hurries while the load is under its target | 99% whole from 200 ms on |
| Servers kept under half of their best | A page spent its first round on one service and lost its second to another | The load's target is 0.55, and a page can ask first | below |
| Probing paid | Deferred requests were ordered only within a lane, and the lane that looked first won | Eldest first, across lanes | a gain of 30%, and none |
| 4% of reads were hedged between real machines | A hedge that wins hides the late response that would have taught a longer timeout | Hedges have a budget | [the results](../docs/results.md#separate-machines) |

We also had a caller hold its pages to the highest cutoff that any had lately met. That app then kept 53 to 82% of its best at three times capacity, against 26 to 30%. But a flood of one service cut
a second's calls from 7,400 to 1,600, and refused 87% of an idle third's, in pages that never called the first. It is gone again. The rule would have to learn which services share pages.
And a fixed bound on the mail refused a third of one page of 60,000 calls that had seconds to wait.

The load's target is a real trade-off. These are single runs of that app, made with that rule, whose best is about 2,900, and three seeds of simulated `swamped`.

| target | the app: whole pages at 3,500, 4,500 and 9,000 | `swamped`: goodput at 3,000 |
|---|---|---|
| 0.4 | 1,913, 1,974, 1,520 | 1,471 to 1,515 |
| **0.55** | not run | 1,437 to 1,465 |
| 0.65 | 2,586, 2,156, 1,924 | 1,356 to 1,398 |

We first answered the failing test of probing by putting both callers on one lane, since two honest callers on different lanes differed by a third. That hid the defect. The test now tries each layout against its own control.

## The designs on real processes

An Intel guest, runs of 3 s in turn, with one part of the loop switched off.

| | `swamped` at 2,500, slice: goodput | timeouts | `steady` at 4,500, cluster of 4: whole pages a second | timeouts |
|---|---|---|---|---|
| credit alone | 862, 851 | 0.27, 0.90% | 0 | 2.8% |
| cutoffs alone | 1,338, 869 | 0.04, 0.77% | 2,103 | 0.006% |
| **both** | 1,137, 1,450 | 0.02, 0.007% | 2,365 | none |

Credit keeps a server alive, but gives every page a hole. Cutoffs do nearly all the work while they are heard, and credit is for when they are not.

## A surge is not a flood

That app still kept only a third to a half of its best. Only its ranking service was overloaded, so its cache went on serving the first rounds of pages that would lose their second, with the cores that ranking lacked.
A flood of ranking looks the same at any one moment, and there the cache must lose nothing. What differs is whether the cache's own use has *grown*.

| the app, whose best is about 2,800 whole pages a second | at 4,500 | at 9,000 | started cold into 8,000: first and next second |
|---|---|---|---|
| later rounds' cutoffs are learned, by how a page begins | 2,060 | 2,572 | |
| and a neighbour that has grown by a quarter counts as overloaded | 2,349 | 2,406 | |
| it has a second cutoff instead, for pages with a hole | 2,276, 2,116 | 2,264, 2,176 | 572, 846 |
| **and its usual use is learned only after 250 ms of calm; 15% of growth** | 2,302 | 2,216 | 1,777, 2,334 |

The second row was attacked within the hour. Once a neighbour had grown by half, a flood took 80% of its calls, and went on doing so after it had shrunk again: a switch cannot see the load that it has turned away.
A cutoff holds the neighbour at what it had, so it needs no way back. In the third row a cold host took the start of the surge for usual.

We also tried letting the limit fall only slowly during an overload, for the dip after a step in the load. It was no better.

**A full caller.** Its mail was bounded at 1 µs of the timeout for each call, but a core that shares its CPU with the application needs about four. At 20 times its capacity, on 8 CPUs with 16 busy threads,
the slowest outcomes were 70 to 117 ms at 1 µs, 43 to 59 at 2, and 37 to 55 at 4. With the bound checked once for a page, and rarer looks at calls that wait for credit, they are 36 to 48 ms.

**A full link.** Writes of 100 KB at 1.35 times their caller's link timed out, a quarter of them. The wait for that link did not reach the caller's cutoff, and a write whose last byte had never left was not known to be `Busy`. Both are mended.

**`verify` beside `peak`.** On separate machines of two cores, 32 of its clients got half of the pages' calls refused. We had reported the servers as half idle. Sampled during the run, they were 14 to 34% idle with about 10% stolen,
at 8,000 packets a second each, so we now take that for a true overload.

## After three more fixes

Those for [the top rank](bugs/calls-wait-in-a-lasting-overload.md), [a neighbour that grows](bugs/growing-neighbour-of-a-flood-loses-calls.md) and [lost reads](bugs/overload-ends-in-timeouts.md) were held against the code before them, in simulation.
The figures are thousands of calls in time a second, before and after, at multiples of about the capacity. A *step* comes after a calm.

| | 0.8 | 1 | 2, a step | 2, from a cold start | 4 to 5, a step | 4 to 5, cold |
|---|---|---|---|---|---|---|
| `overload`, one server of 8 cores | 72.1, 72.1 | 81.9, 81.5 | 119, 118 | 123, 123 | 143, 145 | 155, 154 |
| `overload`, four of 4 cores | 80.0, 79.9 | 95.5, 95.5 | 101, 103 | | 107, 107 | |
| `steady`, four of 2 cores | 490, 490 | 733, 732 | 587, 631 | 540, 516 | 333, 332 | 370, 369 |

Most are single runs, and those at capacity on `overload` are of five seeds. Every run that had lost no call still loses none.
A cold start of `steady` at 1.4 times its capacity has two states, before and after: it sheds whole pages only if a neighbour happens to be overloaded too. Over seven seeds 1,270 pages a second were whole before and 1,152 after, most of the gap being one seed that changed its state.

## What is still wrong

- **That app keeps 78 to 90% of its best,** where the aim is 80%, and 40 to 70% in the second after its load doubles.
- When a caller's own cores are what is full, up to 0.6% of its calls time out as the overload begins. If its calls then become much cheaper, it goes on shedding for up to a second.
- On a real slice of `contended` the flooding service gets only 36 to 39% of its calls in time, before and after these changes. The simulator gives it 68%, and the aim is 60%.
- A core that stalls, or a burst that takes longer than was predicted, sends admitted calls back: about 1% on servers of two cores near their capacity.
- `proto` grew, from 6,806 lines to 8,400. The two `tuning.rs` files name 50 numbers, and about 9 more are named elsewhere and 25 stand beside their formulas. The aim was 50 in all.
