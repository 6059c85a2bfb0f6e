# Bulk loads

**Problem.** Eight pipelines of 4,000 values of 4 KB had 31 to 92% of their `set`s fail on a healthy cluster, and no stock client sends one again. Each connection limited only itself, to 128 writes or 1 MiB,
so together they put far more in flight than is saved in 40 ms. Loaders with `noreply` lost nothing, but [each had a window of its own](gateway-retries.md#the-backlog), and beside them half or more of a neighbour's `set`s failed.

All figures are from three servers and a gateway on one machine of 32 cores, which other work kept at a load of 30 to 135, with one busy disk. A lone write took about 11 ms. They compare designs, and say little of a quiet machine.
"Before" is a release build, and the rest are development builds. A *neighbour* is one client that waits for each small `set`.

**Only the window is kept.** `d7e37e3b` has both halves, and [the last section](#patience-is-removed) says why patience went.

## What each half gains

The first design had two halves: one **window** for all long pipelines, and **patience** for a bulk load's writes. One binary was switched between them, with the first rule for the window's size, in two runs each.

| | failed of 32,000 | neighbour beside 8 loaders of 4 KB | beside 4 of 100 KB, `noreply` | beside 2 of 1 MB, `noreply` |
|---|---|---|---|---|
| before | 29,323 and 24,951 | 13 and 39% | 26 and 32% | 42 and 40% |
| the window alone | 15,769 and 31,998 | 67 and 1% | 91 and 29% | 94 and 70% |
| patience alone | 0 and 1 | 45 and 24% | 2 and 1% | 9 and 23% |
| both | 0 and 0 | 76 and 68% | 96 and 99% | 92 and 96% |

So patience saves the load, and the window saves the neighbours. In the second run of the window alone the store saved next to nothing, for a reason that we did not find. We had expected the window to be enough.
It is not, since one flush of over 40 ms fails whatever is in flight, however little that is.

## Patience

| option | outcome |
|---|---|
| Leave each request in the socket until it is saved, by peeking. | Not built. It keeps the 50 ms only by not counting the first look. |
| Send a write again after `busy`. | Not built. It could pass a later write to its key, and does nothing for a `timeout`. |
| Give the write a later deadline. | Not built. The writer sheds by deadlines, so a load would be preferred to its neighbours. |
| **Try it as a `noreply` write is tried, and hold its reply for 2 s.** | Chosen at first. Other writes already pass those. After the 2 s `timeout` is the truth, since it may yet run. |

Which writes get it took two tries. At first a connection had to have had 32 writes in a row, one of them saved, so that a pipeline to a frozen cluster still failed in one timeout. That left 95 and 222 of 32,000 failing, and in a shorter load nearly all such were among a connection's first 60.
Now the gateway asks the kernel how much the socket holds, and knows a load by its first write. A pipeline to a frozen cluster still fails in one timeout if it is under 32 KiB, or has a read in it.
A load whose first bytes arrive alone still has those writes judged by the usual timeout. In eight loads of 3 s that had such patience and 4 KB values, one had 3 writes refused, probably so.

## The window's size

| rule | saved a second, 8 loaders of 4 KB |
|---|---|
| Cut it when any write takes over 15 ms. | 2,400 to 2,800. On this disk some write always does, so it stayed at its least. |
| **Cut it when a round trip's mean is over 10 ms, and over 1.25 times what it was at the least size, or is over 20 ms.** | 4,500 and 16,100 without the limit of 20 ms. With it, and on a busier disk, 2,800 and 1,900. |

Before, the same loaders had 2,900 to 24,000 saved a second, among their failures. A loader is now slower than it could be, by about half with values of 1 MB, and that is what its neighbours gain.

We first counted 1 KiB for each write beside its value, and then 256 bytes, since small writes seemed to be held back for nothing. With that the least window was 730 small writes, and a neighbour of 8 such loaders had 64 and 12% saved. It is 1 KiB again.

The window is checked before each read, and taken after it. Reserving a value's room from its first line was considered, but a client that sent slowly would then hold up every other loader.
At first a lone large value waited for the window if its connection had a `noreply` write under way. The audit found one that waited 99 ms, so it never does.

## The result with both

The eight pipelines had all 32,000 writes saved in each of five runs. A load of 30,000 values lost none when a server was killed in its midst.
In the last two runs a neighbour had 93 and 97% saved beside loaders of 1 MB, but only 43 and 75% beside 8 loaders of 100 bytes, and 61 and 29% beside 8 of 4 KB. Before, those were 40 to 78%, 15 to 65% and 13 to 70%.
Small values keep a request in flight at every shard, however small the window is, so [a neighbour waits for two flushes](bugs/a-write-waits-for-another-connections-request.md). None of this has been measured on a quiet machine.

## Patience is removed

It broke the promise that a request ends within 50 ms of being read, to which `noreply` is the one exception. The audit found 5 and 6 late requests in two runs of about 65,000, of up to 221 ms.
The evidence that the window alone fails came from a loaded machine, and from a write path with two flushes, which now has one.

Alone, the window has to be far more careful. A writer has one request in flight, so a second write to a shard can wait for two flushes, and with a flush of 25 ms only a window of one write fails nothing. So it now begins at one write, and can fall to that.
It aims at a mean of 10 to 15 ms, and is halved by one write of over 25. `noreply` writes and pipelines of under 32 KiB keep the former least size of 256 KiB: the first cannot be lost by waiting, and a dead shard must fail all of the second in one timeout.
No window helps with a flush that stalls for a whole timeout.

At a load of about 90, the eight pipelines then had 2,202 of 32,000 fail and took about a minute. With the data in tmpfs 1,372, 1,011 and 494 failed. So [it is still open](bugs/a-bulk-load-loses-writes-to-stalls.md). The audit found no late request.
With the first small window a pipeline to frozen servers took four timeouts, since its first 32 requests were still read whatever was in flight, but now one at a time. A pipeline that is known to be large is no longer read so.

## The window as it stands

A loader is slowed down through TCP. The writes of all the pipelines of over 32 requests or 32 KiB share one window, and their connections take turns as it empties. Short pipelines and a lone large value do not wait for it.

- **The window begins at one write**, and grows to what the store saves in about 10 ms, or in up to 15 if a flush alone takes that long. It is halved when a write fails or takes over 25 ms, and [stays smaller if writes' times spread](bugs/a-bulk-load-loses-writes-to-stalls.md#the-gateways-own-queue). Those times grow with `--timeout-ms`.
- **On a disk whose flush takes over 15 ms it stays at one write**, so a load is slow there. Writes with `noreply`, and pipelines of under 32 KiB, may always have 256 KiB under way, counting 1 KiB for each write.
- **Each write keeps its timeout**, so a stall of over 40 ms fails those that are under way. The rest of the load waits in its socket for up to 200 ms, or a timeout for each 32 KiB. Where a load must lose nothing, use `noreply`, or give the loader a gateway of its own with a longer `--timeout-ms`.
