# When an overload begins, and which rules earn their place

This page follows [levels](levels.md), and *before* is `f289b03e`. Simulated figures are the percent of calls in time, from single runs. Real ones are runs in turn on a quiet guest of 32 vCPUs.
`ad6914b7` has the options as switches. *Stops* and *dear* `contended` are the rows of that page.

## The problem

A closed loop whose pages took two thirds of their timeout had holes in a quarter to most of them, and `squalls` sat on its limit of 84. Both began overloads that were not there.

## What lost the first calls

We first blamed the onset, and switched overloads off altogether. 24 to 44 pages of 480 still had holes. We then blamed the margin for refusals, and without it 12 to 21 had.
Each page's own time showed the cause: those with holes took 22 ms of their 33, like all the others.

A granted request that meets a stall is deferred again, and goes to the front of its line. But its forecast put it at the end, behind 21 ms of younger work, when it had 11 ms left. Only new requests get a forecast now.

## The onset

With a queue that never emptied, a loss of 1% over 20 ms began an overload. That is 0.2 ms of work, or one page's last few calls.
The loss now adds up for as long as the queue stands, and must reach 10 ms. It fades over a second, so a lasting excess of 1% still gets there.

| | pages with holes, of 480: linked; attached | one second of `squalls` |
|---|---|---|
| before | 133 to 167; 123 to 243 | 82.9 |
| forecasts only for new requests | 0 to 57; 0 to 127 | 82.0 |
| and an onset at 10 ms of lost work | 0 to 3; 0 to 6 | 83.4, as with no cutoffs at all |
| and no refusal is pressed for a barred request, whose caller can end it | | 84.1 |

The real runs shared the machine, at a load average of about 40. At 90, a tenth of the pages are slower than that timeout even with no deadline, and two of eight loops were shed.

| tried | why it is not shipped |
|---|---|
| An onset at 5 ms | `contended` began an overload, and its flooder fell from 68 to 62 |
| An onset when the wait and the lost work pass 1.3 timeouts | It ignores forecasts, so a request with an endless timeout is never refused |
| A stall excuses as much loss as it lasted | No difference |
| Elders keep their right of way in any standing queue, although calls are lost | It spares a closed loop of single calls whose queue and stall pass its timeout. `hot-cpu` at 1.15 fell from 96 to 86. |
| They keep it until the losses have outlasted a timeout | The same gain. `hot-cpu` fell to 93, and the flooder to 66. |

So such a loop is still shed after such a stall. A retest now passes a queue of three quarters of the timeout, where it was half, so that ends within seconds and not never.

## The gains

The term for the queue was measured in the time of 32 pages, which on `overload` is several milliseconds. It is now 8 pages, or 32 calls if that is more.

| | before | now |
|---|---|---|
| `overload` on 8 servers: whole pages in its first three tenths of a second, where 400 are usual | 108, 272, 337 | 148, 323, 378 |
| `peak` at 5 | 22.6 | 24.4 |
| `swamped` at 1,500 | 93.4 | 93.5 |
| rounds of 200 bursts with holes | 40 | 44 |
| *stops*, with all the changes of this page | 69.9, 70.3 | 68.3, 67.8 |

We did not find which change costs *stops* its two points. None does by itself.

A trace showed that the level falls to zero while the first queue is worked off, and takes 80 ms to return. Allowing only `capacity × exp(−queue)` mends that, and keeps the queue far shorter, at a price in idle time:

| | before | that | that, beyond a queue of 250 µs |
|---|---|---|---|
| one simulated core, 20 seeds: answers of a possible 1,000; those over 1 ms | 974; 46 to 163 | 850; 0 to 10 | 930; 2 to 29 |
| simulated `swamped` at 1,500, where 93.3 is the aim | 93.4 | 91.7 | |
| real `hot-cpu` | 95.7, 97.4, 97.3 | 94.7, 95.5, 96.7 | 95.5, 97.1, 97.5 |
| real `hot-cpu` at 1.6 | 72.8, 76.0, 75.1 | 73.9, 76.5, 75.7 | 75.8, 76.7, 76.3 |
| real `swamped` at 1,400 | 62.4, 60.3, 58.2 | 59.3, 56.2, 56.3 | 60.0, 56.7, 55.7 |
| real cluster of 4 at 5,000: whole pages | 42.7, 42.4 | 48.6, 47.1 | 51.4, 40.7 |

It is not shipped. Those columns also measure single calls' queues in 1 ms, and background pages then got 1% of their calls through where 17% would fit: one spike cuts the whole class off, and its callers hear nothing more.
Three ways of sparing the class above from such a spike gave 1 to 4%.

## Each rule, taken out alone

`squalls` is given as in time; refused. The first row has all the rules.

| without | *stops* | *dear*: flooder, worst neighbour | `squalls` | rounds of 100 bursts with holes | verdict |
|---|---|---|---|---|---|
| | 69.9 | 47.9, 99.5 | 83.4; 6.2 | 18 | |
| a probe's bytes bringing a deferred request back | 69.6 | 48.5, 99.4 | 83.5; 6.1 | 20 | **deleted** |
| notices waiting for a queue of brief requests | 70.2 | 48.2, 99.5 | 83.4; 6.4 | 19 | **deleted** |
| answers going singly in an overload | 69.7 | 47.9, 99.4 | same | 18 | **deleted** |
| a long request's waiting only half of its time | same | same | | 18 | **deleted**; it once gained 0.01% of timeouts |
| a notice for a wait that the round trip hides | same | 48.1, 99.4 | | 18 | **deleted** |
| an overload's outlasting its cutoff | 52.3 | 40.8, 98.0 | | 18 | kept |
| not counting calls that were cheaply shed | 70.2 | 41.4, 99.5 | | 18 | kept |
| shedding a page that has no time | 70.5 | 47.9, 99.3 | | 18 | kept: 3 large pages are whole, not 160 |
| pressing refusals | 68.7 | 48.0, 99.4 | | 18 | kept: 0.009% time out, not none |
| recalling a caller's brief requests together | 70.0 | 47.9, 99.5 | 83.3; 7.2 | 17 | kept |
| sharing the sends of answers | 70.3 | 48.1, 99.1 | 83.1; 6.4 | 20 | kept |
| a prompt notice for a long request | 70.3 | 48.4, 99.1 | | 17 | kept |
| the order across lanes | 70.2 | 48.8, 99.5 | | 18 | kept: a caller gains by its lane |
| pacing grants on a long path | same | same | | 16 | kept: most calls are deferred at 2 ms |
| halving credit | 69.3 | 48.1, 99.4 | | 18 | kept: 4.8% of `squalls` time out, not 1.4 |
| a long queue for grants counting as full | same | same | | 18 | kept, for starved real CPUs |

## A light load

Pages lost of 900, on oncue; on tonic. Both ran at once, [as before](levels.md#a-light-load), on a machine with four runnable threads for each CPU.

| | | | |
|---|---|---|---|
| a quota of half a CPU | 37; 69 | 42; 55 | 58; 52 |
| a quota of two | 45; 45 | 38; 37 | 78; 70 |
| half a CPU, and all on two CPUs | 140; 170 | 232; 213 | 216; 205 |

On quiet CPUs, sixteen callers that wait for their pages got 496 and 503 whole ones a second where four got 505 and 504. That was before these changes.

## The counts

Lines and named constants, counted [as before](one-controller.md#the-design). **The aim of half is missed,** and the table above says why: eleven rules of sixteen win something.

| | `67ca83f` | before | now |
|---|---|---|---|
| cutoffs | 653, 20 | 633, 17 | 649, 16 |
| a full network | | | 77, 3 of its own |
| admission and grants, with `server/watch.rs` | 876, 18 | 1,051, 18 | 1,014, 17 |
| credit | 93, 2 | 93, 2 | 93, 2 |

The controller for [a full network](racks.md#shedding-for-a-full-network) is new.
