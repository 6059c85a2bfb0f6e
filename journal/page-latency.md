# A page's latency on a small cluster

## The problem

On a cluster of 8 at a quarter of `peak`, a call's median is about 600 µs, against 50 on a slice. Making a
page's 300 requests takes up to 300 µs, and none of them left until all were made.

## Sending in waves

A batch now wakes the cores every so many calls. Smaller waves leave sooner, but share fewer datagrams.
Three runs of 5 s in turn, at `31d1834`:

| calls a wave | p50, µs | within 2 ms |
|---|---|---|
| 512, a whole page | 667, 599, 575 | 99.54, 99.82, 99.65% |
| 128, chosen | 563, 527, 463 | 99.75, 99.74, 99.97% |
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
missed in two runs of the three. About 100 µs of every call is the generator, which draws a page only once it is due.

## Huge pages: no gain

A key's look-up took 4 µs, which we put down to cache and TLB misses, so we tried
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. In three runs of 3 s in turn, the worst service had 99.45, 99.86 and
99.18% within 2 ms with it, and 99.63, 99.58 and 99.71% without. We left it off.
