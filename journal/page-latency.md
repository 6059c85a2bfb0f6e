# A page's latency on a small cluster

## The problem

On a cluster of 8 at a quarter of `peak`, a call's median is about 600 µs, against 50 on a slice. Making a
page's 300 requests takes up to 300 µs, and none of them left until all were made.

## Sending in waves

[Pages](pages.md) have since replaced this. A batch woke the cores every so many calls. Smaller waves leave sooner, but share fewer datagrams.
Three runs of 5 s in turn, at `31d1834`:

| calls a wave | p50, µs | within 2 ms |
|---|---|---|
| 512, a whole page | 667, 599, 575 | 99.54, 99.82, 99.65% |
| 128, chosen then | 563, 527, 463 | 99.75, 99.74, 99.97% |
| 48 | 571, 547, 441 | 99.58, 99.76, 99.91% |

The median gains about 100 µs. The change in the tail is within the noise, and 48 adds nothing.

## The builder is the bottleneck

At 60% of `peak` a cluster of 8 misses the SLO with its servers 27% busy. A page costs its builder over a millisecond of CPU, and the rig split
its ten spare cores into three builders. Three runs of 2 s in turn, on an Intel guest:

| builders | p50, µs | within 2 ms |
|---|---|---|
| five of 2 cores | 523, 571, 527 | 99.47, 98.91, 99.35% |
| three of 3 or 4 | 437, 441, 411 | 99.85, 99.79, 99.87% |
| the same, in waves of 48 | 381, 433, 391 | 99.93, 99.63, 99.70% |
| two of 5, chosen | 381, 395, 339 | 99.91, 99.89, 99.99% |

That is a change to the rig and not a gain of the product's. It is nearer to the workload, whose builders have 16 cores. The ranking services still
missed in two runs of the three. We put about 100 µs of every call down to the generator, which drew a page only once it was due.

## It is not only the builder

    sudo target/release/oncue bench workloads/peak.toml --on cluster --servers 8 --scale 0.6 --seconds 4

We logged every late call. They come in a few bursts of three to eight pages, and everything is short at once. A page takes about
0.25 ms of all the servers' cores, 0.27 ms of its builder's incoming link, and 1.3 to 2.2 ms of CPU on that builder's five lanes.
The builders' profile is flat: the largest parts are copying and encrypting, at about a tenth each.

And one point failed that we had not looked at. Up to 1 call in 10,000, or 145 a run, may be admitted and then refused. Most runs had several hundred.
In a burst the service that is furthest over its share goes last, behind whatever comes later, which the prediction does not foresee.
So **a request that has waited 0.7 of its limit now goes first**. Each row is one change, in three pairs of runs on an Intel guest:

| change | figure | without | with | |
|---|---|---|---|---|
| going first, tried at 0.6 | admitted, then refused | 345, 725, 1,194 | 22, 4, 68 | kept |
| drawing a page ahead | the generator's median lateness, µs | 153, 144, 158 | 139, 109, 132 | kept |
| waves of 48 | p50, µs | 531, 445, 507 | 469, 401, 453 | kept |
| a budget for responses 2.4 times as large | within 2 ms | 99.75, 98.50, 99.55% | 99.62, 99.48, 98.26% | no: it only moves the queue, and hedges rose |
| patience of at least 1.1 ms | within 2 ms | 98.35, 99.46, 98.44% | 98.96, 99.15, 99.07% | no: unclear, and a loss would be repaired later |
| huge pages, again | within 2 ms | 98.35, 99.46, 98.44% | 98.81, 98.62, 98.84% | no |

The draws were 25 µs, not 100. The rest is writing the requests and handing them over, which must stay after the intended start.

All three together, in five pairs on each guest:

| | p50, µs | within 2 ms, % | admitted, then refused |
|---|---|---|---|
| AMD, before | 455, 421, 421, 447, 405 | 99.53, 99.48, 99.67, 99.37, 99.68 | 653, 865, 712, 790, 1,177 |
| after | 383, 321, 369, 381, 355 | 99.68, 99.84, 99.75, 99.55, 99.70 | 57, 66, 100, 120, 83 |
| Intel in a slow phase, before | 567, 591, 623, 587, 455 | 98.12, 97.00, 97.33, 98.25, 99.05 | 1,912, 10,287, 1,023, 4,441, 1,641 |
| after | 427, 473, 567, 431, 331 | 99.31, 98.69, 97.27, 99.58, 99.73 | 681, 457, 325, 79, 10 |

**None of those runs held the SLO.** The machine's phase matters more than all of this. Before the changes the same Intel guest gave 99.99% when its builders
were 13% busy, and 97% when the same work kept them 23% busy.

Going first could let a flood take from its neighbours. On `contended` they kept 100% in three pairs, with the same p99. On `hot-cpu` we cannot tell
the two apart, since it runs at the edge of the cores. On AMD, five pairs had 99.75, 99.85, 99.87, 99.99 and 99.99% before, and 99.94, 99.90, 99.99, 99.97 and 99.93% after.
On Intel, going first by itself held in three pairs of three. But against a somewhat older build, the whole change had clearly more late calls in four pairs of seven, and
about the same in the rest. In three of those four both builds missed the SLO.

## Huge pages: no gain

A key's look-up took 4 µs, which we put down to cache and TLB misses, so we tried
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. In three runs of 3 s in turn, the worst service had 99.45, 99.86 and
99.18% within 2 ms with it, and 99.63, 99.58 and 99.71% without. We left it off.
