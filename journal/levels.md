# A level for each class, and a term for the wait

[The control loop](../docs/control.md) says how it works. This page follows [one controller](one-controller.md), and *before* is `f7a83ed5`.
Figures are the percent of calls in time. Simulated ones are single runs of one seed, and real ones are three runs in turn on a quiet guest of 32 vCPUs.
`5466f942` has most of the options as switches.

## The problem

On real cores that controller let calls wait where the older ones had refused them. `swamped` had 0.1 to 0.5% of timeouts, a hundredth of `hot-cpu`'s refusals took 17 ms,
and the neighbours of `contended` fell from 99.8 to 98.5. `peak` just past capacity kept 45, where it had kept 72. The simulator showed none of it.

## Finding it

**Where the timeouts die.** We counted them by kind at the caller, on a real slice of three noisy cores. Of 3.2% in all, 2.7 were small reads that had been overdue four times with no word, and 0.5 had been told only to wait.
The server had deferred them and later refused them, and its ration of one refusal for four answers had left those unsent. The generator had started all of them in time.

**Teaching the simulator.** Stalls of single cores do next to nothing there: with 8% of each core's time lost, `steady` at 2,200 kept 99.99. Two other things reproduce it:

| simulated | shows |
|---|---|
| a transport 1.7 times dearer, on 8 cores | `contended`'s neighbours at 97 to 98; `hot-cpu` at 72, and its refusals' p99 at 17 ms |
| 1.3 times dearer, on 4 cores that all stop for 4 ms every 170 (*stops* below) | 0.7% of timeouts, and probes for 40% of the calls |

So the simulator's default costs hid it. They leave brief reads a smaller part of an overload, and it is their queue that feeds itself.

**The cause** was plain in a trace of the level. Its range from 0 to 0.8 shed background pages, and these workloads have none. A mild overload or an idle moment took the level into that range,
and it then needed 20 to 60 ms to climb out, while the queue grew. We had added that range on purpose, to keep a mild overload from ending by chance.

**A part is the rig's.** On `peak` the generator is 97 to 100% busy. A simulated generator that is full gives a median of 1.3 ms and no refusals, with the server 62% busy.
The older controllers relieved it by shedding for any standing queue. On `half-steady`, whose generator has room, *before* kept 64, 59 and 51, and they kept 49, 57 and 50.

## What each change gains

Rows were measured at different stages, so compare only within a row.

| change | simulated row | without | with |
|---|---|---|---|
| A level for each class, with room for a queue of half for every service | 4 dear cores at 1.4: in time; timeouts | 58.6; 1.07% | 68.3; 0.10% |
| A term in proportion to the wait | *stops* | 56.5; 0.42% | 60.6; 0.23% |
| That term unsmoothed, and with a unit of 3 ms and not 5 | the same | | 66.0; 0.005% |
| In an overload, a long request starts in the first half of its time | handlers of 2 ms, with stalls: timeouts; refusals' p99 | 0.068%; 17 ms | 0.057%; 12 ms |
| Notices and refusals wait while the lane is behind, whatever the request costs | dear `contended`, worst neighbour | 97.6 | 99.2 |
| Every refusal is sent near its deadline | the same: timeouts | 0.054% | none |
| Half as much room is left for a queue | `swamped` at 1,500 | 92.8 | 93.7 |
| A link is full only for the services that queue for it | `peak` at 5 | 18.1 | 24.6 |
| The loop's times grow with a page's work | 16 callers that try again at once, over 4 | 87% | over 90% |
| A page that has no time is shed as it comes | pages of 10 ms at 150%: whole, of 200 | 119 | over 160 |

Before, the link's use counted against every service alike. Any split of the link was then stable, and the large requests kept what they had taken at the start.

| real cores | before | these, at `5466f942` | and a quicker onset, a unit of 2 ms and more refusals sent |
|---|---|---|---|
| `peak` at 2,000 | 27.7, 45.0, 48.5 | about 35, about 42, 58.5 | 43.4, 73.7, 71.6 |
| `swamped` at 2,000 | 26.8, 34.8, 30.9 | 38.1, 39.5, 37.8 | 35.7, 40.7, 40.7 |
| its timeouts, % | 0.48, 0.11, 0.33 | 0.01, 0, 0 | under 0.005 |
| `hot-cpu` at 1.6 | 67.0, 71.7, 74.0 | 70.0, 72.7, 74.3 | 71.6, 74.7, 75.5 |
| its refusals' p99, ms | 0.7, 17.4, 17.4 | 0.3 | 0.3 |
| `contended`, worst neighbour | 96.95, 98.42, 98.50 | 99.50, 99.74, 99.69 | 99.60, 99.86, 99.80 |
| its flooder | 34, 39, 38 | 41, 47, 46 | 43, 48, 46 |

The first run of each met a slow host and up to 2% of steal.

**The gains are a trade.** The simulator prefers gentle ones, and real cores strong ones. In these real runs the strong ones always came later, on a host that was speeding up.

| | a term of `wait / 2 ms`, room of `wait / 4 ms` | **`/ 1 ms` and `/ 3 ms`** | `/ 1.3 ms` and `/ 2 ms`, and a quicker onset |
|---|---|---|---|
| simulated `swamped` at 1,500, where 93.3 is the aim | 94.0 | 93.6, 93.8, 93.5 | 93.1 |
| simulated `squalls`, where it is 84 | 84.5 with the old onset | 84.0, 84.7, 84.0 | |
| real `swamped` | 34.1, 36.8, 40.3 | | 39.8, 39.1, 44.8 |
| real `contended`, worst neighbour | 98.63, 99.28, 99.39 | | 99.70, 99.74, 99.83 |
| real `peak`, with the generator full | 27.7, 54.5, 69.4 | | 49.1, 50.9, 74.5 |

With the chosen ones *stops* keeps 70.1 with no timeout, from 56.1. During `overload` on 32 servers, whole pages are 1.06 of the usual, from 0.93. Its first 100 ms are worse: 0.36, from 0.51.

## Forecasts

A host used to refuse on a mean cost once its load was over 0.4, and otherwise when an eighth of the timeout was left. The first refused cheap calls after slow ones, and the second refused hopeless ones late.
Now a mean only counts towards an overload. Outside one, a request is refused as it comes if its line is too long even at the least that the method has ever taken.
That can still be wrong, for a method that has run 31 times and never as quickly as it is about to. And sixteen runs in a row of under an eighth of the mean make it start afresh.

## Rules that were deleted

| rule | with it | without |
|---|---|---|
| Once one deferred request is due, the queue is filled further | 87 rounds of 400 bursts have holes | 83 |
| A forecast is believed when an eighth of the timeout is left | 88 | 87 |
| One refusal for four answers; the link's booked time; a second rate of arrivals; the top rank's own integrator; a headroom for brief calls | above, or no difference | |

## What failed

| | |
|---|---|
| A service joins its neighbour's overload without losing calls itself | *stops* 56.4, against 56.5 |
| A shorter lag, in place of the term for the wait | 58 to 62 on *stops*, and it swings |
| A caller that is told twice to wait probes less | no difference |
| No margin for a refusal, for a request that its caller can end by itself | 88 holes against 93, and none of that in the first 200 seeds |
| A cutoff fades three times as fast at its caller | `peak` at 5 fell from 13.9 to 12.0. We had blamed stale cutoffs for what was the link's accounting. |
| The server raises its own cutoff with each page's wait, to keep every answer under 1 ms | Some still took longer, and callers that try again at once kept 59% of their pages |
| An onset at `0.01 + (1 − load)` | `squalls` 83.9, against 84.5 |
| Long requests run in their order in an overload | 0.074% of timeouts, against 0.060 with a wider margin. It passed the one seed of a test that had begun to fail, by chance. |
| A read whose last word was to wait ends as `Busy` | It would rename a tenth to a sixth of the timeouts, and save no call |

## A light load

We had blamed polling for the pages that a light load lost under a quota. Floating cores do not poll, and a page costs the server 4.3 to 4.9 ms of CPU, against 4.7 to 5.0 on tonic.
These are pages lost of 900, at 60 a second of twenty calls of 200 µs, with the defaults. Both systems ran at once on a crowded machine, and each cell is one run.

| | before; tonic | now; tonic |
|---|---|---|
| a quota of half a CPU | 0; 7 | 127; 116 |
| a quota of two | 1; 0 | 129; 130 |
| half a CPU, and all on two CPUs beside four busy loops | 444; 289 | 459; 475 |

The machine was far busier for the second column. What cost pages was a round trip to a starved caller for every call or two, and a batch's rest is now recalled in portions: 12,400 grants became 7,600.

## What is still wrong

- **The controllers have grown again.** Cutoffs went from 556 lines and 14 named constants to 631 and 17. Admission and grants went from 941 and 20 to 1,046 and 18, with what runs of reads added.
- **A stop of 12 ms still makes calls time out:** 1.2% on `squalls`. Their refusals come too late, since the socket's backlog must be read first.
- `a_caller_hears_that_an_overload_ended_while_it_was_not_calling` fails for about half of the gains near these. Its caller then holds no cutoff when the test begins to look, probably since a late answer has already told it of the end.

## Special cases of the loop

One cost explains many of the rules: a send takes about as long as a cache's whole answer. So for a *brief* request, of up to 30 µs, a refusal or a grant costs as much as running it. A refusal or a notice of delay rides on the next send to that caller. For a brief request, or on a lane that is behind, it gets a send of its own only in spare time or near the deadline.

A request that came without a grant must leave a margin of about half of the limit. One that can still be prompt may be granted to land on twice the usual queue.

A method's mean cost can be far off. So outside an overload, the forecast of whether a call can start by its deadline takes each waiting call to be as quick as the method's quickest.

A service that uses less for its share than another counts as that much less full. The loop rests while a quarter of the cores have only just gone.

In the loop's formulas, the 1 ms and the 10 ms are at least the time of 8 pages, and of 32 calls. Critical pages are exempt from the term for the queue. A page that would run out of time behind the queue is shed too, unless it is critical.

Each service names a second cutoff, for pages that have lost a call elsewhere, which keeps it to 90% of its fair share of the cores. A caller draws a replica with weight `(1 − load)⁸`, where the load is the share of the last 20 ms in which it had a queue.

A grant that is not used within two round trips and 400 µs is taken back. Grants may run ahead of the link by a quarter of the switch port's buffer. On the outgoing link small messages pass large ones, and services that have nothing waiting go first.

A caller also remembers the cutoffs that later rounds of like pages have met.

A read's response that waits for the outgoing link gets the same verdicts as a deferred request.

- A deferred call costs a server about twice as much as a prompt one. On servers of two cores, overlapping pages defer a tenth of their calls at 60% of the cores, and a little more is their capacity.

New requests are granted before deferred ones, with two exceptions. A request that has waited for half of its timeout competes with new ones, unless its service is losing calls. A small request of the top priority is granted after three times the limit, which is how heartbeats pass a flood.

Callers that try again at once look like an endless flood, though all might be served if they waited. So a cutoff that has taken under a ninth of the pages for 2 s is lifted slowly, until the wait reaches three quarters of the timeout.
If the top priority is too much by itself, its calls are refused unless they can start promptly, or have over twice the timeout of those that were lost.
