# Pushed to the limits

**The question.** What gives way first when the load, the share of writes, the values or the data grow, and does the system come back? Each was raised until the SLO failed, and then to about twice that.

**No answer was wrong in any run.** The rig checks each answer, and on a cluster it reads the written keys back.

**The method.** `peak` ran with one thing changed, on 32-vCPU AMD EPYC guests. The server is a slice in bundles, with 16 copies and a tenth of the keys. The cluster has eight servers of two cores, with three copies. Each row is one run, of 3 s unless it has a surge or a kill. "Before" is `2228e3cb`, and "after" is `4b6f572e`, which has the first changes to the rounds of writes and to the feeding of copies. On a slice with 16 copies that build had a fault of its own, which was mended later: its builders were busier, and when the machine was disturbed its copies applied only half of their writes. So its rows of the server may be too low. Steal, in %, is in brackets. In the quiet runs at 2,000 pages a second, the server kept 99.89 to 99.95% of its calls in time, so the target itself is the first limit.

## The load

| | build | in time, % | refused, % | CPU, % | what gave way |
|---|---|---|---|---|---|
| the server at 2,400 (0.30) | before | 99.82 | 0 | 83 | writes: a median of 2,351 µs, and 99.1% in 10 ms. Each service's reads and compute calls still kept 99.9% |
| at 2,800 (0.01) | after | 78.7 | 15 | 93 | the cores. The worst service, a ranking, kept 48%. The rig's builders were 97% busy too |
| at 4,800 for 2 s (0.31) | before | 0.1 | | | callers shed calls, and those that were admitted were late |
| the cluster at 2,000 (2.0) | before | 98.7 | 0 | 58 | writes, and a ranking service at 96.6% |
| at 4,000 for 2 s (2.3) | before | 48 to 57 | | | the cores |

Both came back. In the half second after its surge the server kept 97.1%, and then 99.9%. The cluster kept 99.2% at once.

**The server has no goodput at 2.4 times its rate.** It still answers, but hardly any call within 2 ms. We did not find out how much of that is the rig, whose builders are full from about 2,800 pages a second and started the slowest 1% of calls 3.5 ms late.

## The share of writes

`peak` has 0.24% of writes.

| | build | in time, % | writes in 10 ms, % | median write, µs | what gave way |
|---|---|---|---|---|---|
| the server, twice the writes (0.19) | before | 99.73 | 99.84 | 2,079 | only 46% of writes ended within 2 ms |
| four times (0.10) | before | 27.8 | 95.1 | 4,607 | the copies applied a fifth of their writes. 61% of all calls were refused, with the cores 66% busy |
| four times, for 3 s between light loads (0.02) | after | 98.0 in the worst second | 99.93 | 1,671 | writes, and 0.06% were refused |
| the cluster at 1,400, four times (0.01) | after | 99.52 | 100 | 1,623 | writes within 2 ms, and a ranking service at 98.8% |
| sixteen times (0.02) | after | 95.8 | 99.70 | 2,847 | the same |
| `writes`, at twice its rate for 2 s (0.03) | after | 29 to 35 | | | writes were refused. It was back at its earlier 92% within half a second |

**Read copies set the limit, not the log.** Sixteen copies multiply each write by 13 for the thread that applies them, and it kept up with 35,000 a second. A read that meets a stale copy must go elsewhere, and a slice has nowhere else. Before, a surge of 2 s at four times the writes had not healed 2 s after it ended, when 61% of calls were in time (1.24). After, the next second kept 99.9%.

## The values' sizes

| the server | build | in time, % | refused, % | the link out, % | what gave way |
|---|---|---|---|---|---|
| 1.5 times (0.01) | before | 99.91 | 0 | 86 | pages, of which 95% were whole, and a ranking service at 99.87% |
| twice (0.37) | before | 74.7 | 17 | 95 | the link, and with it the cores: the transport took 76% of them, where it had taken 39 |
| three times, for 2 s between light loads (0.02) | after | 27 to 47 | | | the same |

A full link costs the other services too: at twice the size, a ranking service whose answers are small kept 34%. After the surge the server took 1.5 s to come back, with 31, 49 and 92% in those half seconds.

## The data

| | build | memory, GiB | in time, % | |
|---|---|---|---|---|
| a server at 1,200 with three voters, and 8 times the keys (0.51) | before | 9.1 | 99.95 | the SLO held |
| a server at 2,000 with 16 copies and all its keys | 0.2.0 | 18.2 | [as with a tenth](final-figures.md) | |
| the cluster at 1,400, with 16 times the keys, and one disk emptied (0.01) | after | 6.9 each | 99.69 | the emptied server had not caught up after 19 s |

**No limit was found in serving.** What grows with the data is the time to fill: copies fill at a quarter of the link, so 13 GiB take 45 s. We did not go on to the machine's memory.

## A kill at the peak

| the cluster, one server dead for 2 s | build | in time, % | the longest gap in writes, ms | caught up after its start |
|---|---|---|---|---|
| at 1,400, disk kept (2.1) | before | 95.5 | 550 | 0.4 s |
| the same (0.02) | after | 99.72 | 24 | 0.6 s |
| at 2,000, disk emptied (4.2) | before | 89.2 | 376 | 4.1 s |
| the same (0.01) | after | 98.5 | 34 | not within the 4.4 s that were left |

In the quiet runs no stretch of 0.6 s fell under 99.3% at 1,400, or under 98.0% at 2,000. The rows differ in steal, so they do not compare the builds.

## The hypervisor

This limit came unasked. Of five guests, each lost several percent of its time in its first minutes, and two lost up to 38 and 42%.

| steal, % | 0.07 | 1.6 | 2.7 | 6.2 | 13 | 22 to 42 |
|---|---|---|---|---|---|---|
| the server's calls in time, % | 99.92 | 99.52 | 97.8 | 83 | 50 | under 5 |

The run at 2.7 is of `2eaeb485`, and the others are of the build before.

From 13% on, some runs had calls whose outcome came after 50 ms, at worst 200, which the SLO's fourth point forbids. The callers' own cores were stopped too.
