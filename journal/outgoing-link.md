# The outgoing link, and what bounds `peak`

Runs are of a real slice on a 32-vCPU Intel guest, 3 s each, unless it says otherwise.

## The problem

With [the direct path](datapath.md), `peak` held at 2,000 pages a second with 30% of the cores idle. But in five runs of eight,
at 2,000 to 2,500, it fell to nothing and stayed there: 0.2% of calls in time, two or three probes for each call, and the link 20% used.

It took three causes to explain that.

1. **A hot key fills the link.** One key of `profiles` gets 39,000 reads a second, and each write draws its size anew, every
   13 ms. Above about 13 KB its responses need more than the link has left. Everything else then queued behind them.
2. **Probes had no limit from their third round.** A queue of 5 ms made three packets of each call.
3. **The shaper is short of packets long before it is short of bytes.** Once `tbf` has a backlog, one core at a time sends
   everybody's packets, about 900,000 a second. `peak` needs 670,000. With the probes it stayed above that for ever.

## What we built, in order

| | 2,300 pages a second: within 2 ms | what went wrong |
|---|---|---|
| one queue, in the kernel | 99.1, 0.2, 0.2% | all of the above |
| large responses wait in the server; late probes back off for each session | 52.8, 45.0, 97.8% | replication starved, and hedges still fed the queue |
| writes go ahead; a congested session does not hedge; the kernel's queue is watched | 99.74, 99.97, 99.88% | |

The starved replication was the surprise. Episodes that should last 13 ms lasted 400, because the write that would have replaced
the large value was waiting behind that value's own readers.

Lanes share no line. The larger a response, the shorter the link's queue must be before it may join, and that is enough to order them.
In the simulator, with a tenth of `graph` on one key, 32 servers went from 96.6% to 99.98%, and only `graph` missed any.

That was one seed. Eight seeds of the suite's hot-key test showed that the other services missed 99.9% in three, and never without the hot key.
The cause was at the *builders*. Each read of the hot key held its part of the budget for responses while it waited at one replica after another,
and the calls to every other server were held behind those. A later attempt now pays a quarter.

| 24 simulated servers, eight seeds | the worst other service, in the worst seed | seeds under 99.9% |
|---|---|---|
| full price | 99.73% | 3 |
| third attempts are free | 99.82% | 2 |
| all later attempts are free | 99.97% | 0 |
| calls to a server that reports a queue are free | 99.98% | 0 |
| **later attempts pay a quarter** | 99.95% | 0 |

We took the last because the others put no bound on what can come to the port at once.

## Wrong guesses

- **Newest first.** We served the newest and refused after 2 ms, which is best for the 2 ms limit. But 99% of pages must be whole in 5 ms,
  and that allows only one call in 30,000 to be refused, against one in 1,000 to be slow. So the line is now oldest first, and waits 4 ms.
  Its callers are told so. Without that they hedged: 7,700 times in 20 s, against 1,400 in 10.
- **Holding responses back whenever the kernel's queue is long.** When packets are what is short, a notice and a refusal are two where the
  answer was one. Such a backlog is now only reported, and the queue is cut to 1.5 ms. On an AMD guest that cannot carry these rates,
  three runs in turn:

  | within 2 ms | held back | reported |
  |---|---|---|
  | 2,200 pages a second | 35, 39, 22% | 52, 66, 63% |
  | 2,700 | 9, 17, 35% | 41, 39, 53% |

- **A turnstile.** On that guest (Linux 6.18) 30% of both ends' time went in waiting for the shaper's lock. So we let only 3, 4 or 6 cores
  send at once, and the rest kept their packets and went on working (`bcb3975`, removed in `d88fc88`). At 1,500 pages a second a call cost
  17.2 to 22.0 µs with it and 17.3 to 19.6 without; at 1,840 every variant missed. The time is in the lock's cache lines, which move for each packet however few cores queue.
- **Pausing in the idle loop**, in case the cores are hyperthreads: 11.7, 11.3 and 11.7 µs a call with 0, 24 and 80 pauses, as means of four runs in turn.

## No transport can do much better on a slice

A slice has one server, so a hot key's reads have nowhere else to go. This models a perfect link: it is always full when needed, delays only the hot
key, and gives up a read only once it is 4.6 ms old.

```python
import random

SIZES = [(0, 30), (.5, 450), (.9, 1800), (.99, 6000), (.999, 18000), (1, 48000)]

def size():
    u = random.random()
    return next(x + (y - x) * (u - a) / (b - a) for (a, x), (b, y) in zip(SIZES, SIZES[1:]) if u <= b)

def holds(pages, seconds):
    reads = pages * 100 * .193                                # of the hottest key
    spare = 1250e6 * (1 - pages / 2000 * .612) + reads * 1080  # what the rest leave of the link
    now = lost = 0
    while now < seconds:
        life, served = random.expovariate(reads * .002) + .001, spare / (size() * 1.085 + 100)
        lost += max(0, (reads - served) * life - served * .0046)
        now += life
    return (1 - lost / (pages * 300 * seconds)) ** 300 >= .99

for seconds in 5, 20:
    print([sum(holds(pages, seconds) for _ in range(400)) / 400 for pages in range(1600, 2601, 200)])
```

| share of seeds in which 99% of pages are whole | 1,600 | 1,800 | 2,000 | 2,200 | 2,400 | 2,600 |
|---|---|---|---|---|---|---|
| runs of 5 s | 92% | 85% | 67% | 47% | 26% | 14% |
| runs of 20 s | 80% | 73% | 55% | 21% | 3% | 0% |

We checked it against one real run of 20 s at 2,000, using that run's own writes. The model lost 716 reads, and oncue refused 972; 400 are allowed. So the SLO at 2,000
is about a coin toss for any system, a search for capacity is noisy, and `cache-only` has the same bound. In a fleet such a read is deflected to another replica.

## Asking again once the value has shrunk

That model has one blind spot. When a write ends an episode, the line still holds 4 ms of copies of the old value, more than the link can carry in time.
Asked again, those reads would get the new value, and still make their page's 5 ms. With `reads * .004` in place of `served * .0046` where it is larger,
the model holds at 2,000 for 20 s in 66% of seeds instead of 54%.

But a read that is asked again while the value is still large only takes the link from one that could be in time. So the lanes keep one shared count
of the large responses that begin to wait. Once those have stopped coming, a read that has waited 4 ms is refused without being told to stay away.
Reads lost to the hot key, in one run of 4 s for each of three seeds:

| | seed 1 | seed 2 | seed 4 |
|---|---|---|---|
| before | 77 | 475 | 45 |
| asking again, chosen | 74 | 381 | 32 |
| that, with responses ranked by size up to 16 packets instead of 4 | 60 | 727 | 30 |

That is less than the model promises, and too few runs to show that the SLO holds more often. Waiting longer would gain little: most refusals already come at 4.3 to 5 ms.

## Why runs miss

`peak` on a slice, with a log of every late call, slow flush and stalled core. Runs are of 4 or 5 s, but for the last row's, which are of 20.

| guest | pages a second | runs | held | only whole pages missed | a storm | out of CPU | only writes missed |
|---|---|---|---|---|---|---|---|
| Intel | 2,000 | 7 | 4 | 2 | 1 | | 0 |
| Intel | 2,200 | 4 | 1 | 1 | 2 | | 0 |
| AMD | 1,000 | 7 | 7 | | | | 0 |
| AMD | 1,500 | 14 | 9 | | 5 | | 0 |
| AMD | 2,000 | 7 | 0 | | | 7 | 0 |

- **Whole pages** were lost to the hot key in all three. In one, most of the loss came from 13 ms in which about one lane's share of the calls stood still. That looks like a builder's lane
  whose core had stalled with its lock, which we did not prove.
- **Writes** never failed a slice by themselves. Single flushes of 11 ms happened, and the other two replicas hid them. On a cluster of 8, whose servers share one disk,
  writes missed in 3 runs of 12, mostly when several flushes were slow at once.
- **A storm** lasts 50 to 300 ms, fails nearly every point, and loses thousands of calls. Some begin with a stall of 2 ms, and some with no cause that we logged. In one,
  only compute calls were late for the first 15 ms. Then the port toward the server dropped packets, and hedges and probes kept it full.

Storms are ours to fix. [What worked](storms.md) came later; these attempts did not. To make them at will, we stopped all the server's cores for 2 ms, six times a run, at 2,000 pages a second.
That holds up 7,200 calls. Calls that were refused or took over 5 ms, for two seeds:

| | lost | |
|---|---|---|
| as it was | 5,555, 3,853 | with 23,000 and 26,000 hedges |
| a request that is nearly too late goes first, as in the rows below too | 3,437, 2,690 | [kept](page-latency.md#it-is-not-only-the-builder) |
| no hedging | 7,091, 12,032 | probes take the hedges' place, and are worse |
| no hedge to the same server for 20 ms after a late answer | 4,280, 3,878 | each of 2,000 builders has only a call or two in the stall, so it learns too late |
| refusals in a flood may be retried | 24,172, 18,741 | in a slow phase, so not comparable; but no cure |
| a cap on granted bytes of 1 MiB | 23,030, 17,066 | likewise |

## What is left

Past the shaper's limit on packets a slice now degrades instead of stopping, but badly, since a refusal is a packet too. A pause of some milliseconds near capacity still costs
a few hundred. A network card with a queue for each core has no such lock; we have not measured on one.

## The rule today

No receiver can pace a host's outgoing link, so each host reckons its own queue there. A message may join it while it is shorter than

    40 µs × (1 + 2 / √packets + (1.5 if its service has no other waiting)) + time waited / 20

So the small pass the large, and a hot key delays its own service. A read's response that waits here gets the same verdicts as a deferred request.
