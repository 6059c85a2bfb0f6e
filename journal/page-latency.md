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

## Huge pages: no gain

A key's look-up took 4 µs, which we put down to cache and TLB misses, so we tried
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. In three runs of 3 s in turn, the worst service had 99.45, 99.86 and
99.18% within 2 ms with it, and 99.63, 99.58 and 99.71% without. We left it off.
