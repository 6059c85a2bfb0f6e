# Sixty-four machines, with copies and power cuts

## The questions

One machine cannot answer these. It has no network whose sends cost what a tunnel's do, and killing a process keeps the writes that it has not flushed.

1. [Goodput at 64 servers](sixty-four-machines.md) was 82 to 92% of that at 4, and we blamed a page's 109 sends. Read copies let a page reach 16 or 32 servers. Does it now keep 95%?
2. A write now waits for [one flush](one-flush.md), and a large cluster [starts without a tenth of its servers](absent-servers.md). Do real power cuts under load lose a saved write, when servers are left off?

The first needs 64 servers and their 16 builders, as before. The second needs 20 servers, and is asked of the same cluster. [The answers](#the-answers) are at the end.

## Three power cuts

The build was 0.2.0 before its last changes to speed, with 16 copies and a map file. Each cut took all 64 servers at once, dropped what they had not flushed, and was followed by the loss of their files in memory, as a reboot is. One server was then left off, then six of one rack, then one. Those of each cut came back after the next, and the last came back a minute later.

Sixteen builders each ran `oncue verify` with four clients, beside pages at 2,250 calls a second for each server.

| | |
|---|---|
| writes saved, and then read back | 52,945, with none lost or repeated |
| reads checked | 108,880, with none wrong |
| calls of the three builders whose pages were judged | 4.1 million, with none wrong |
| the median server's time until ready, in an earlier series of the same cuts | 6.1 to 6.7 s, of which 5 are the wait for absent servers |

- **A shard that had a replica on an absent server waited for it,** as [the table of faults](../docs/faults.md) says. That is 30 of 640 shards for each such server. We did not drain it.
- **All sixteen `verify` runs ended with an error,** since some shard had saved none of its writes. Each shard got only about seven, a third of the time had no power, and one server's calls took up to 900 ms. That check comes after the verdict on the answers, which was clean in each.
- **Thirteen builders' pages were not judged.** They ended before the last server was back, and the rig asks every server for its counters.
- The first series checked nothing. `verify` was still making its keys when the cuts came.
- **A starved replica advised its operator to accept a loss,** with no fault at all. [That is mended](bugs/a-starved-replica-advised-accepting-a-loss.md).

## Goodput, at first

These machines were far noisier than the last. The median server lost a sixth of its time to the hypervisor, and several lost over half, even when idle. Each row is one run of 8 or 10 s at 7,500 calls a second for each server. Cells are calls within 25 ms, and whole pages, in %.

| copies | the servers' wait for a core | at 4 | at 64 | bare UDP at 4 | at 64 |
|---|---|---|---|---|---|
| 3 | 1 ms | 70.6; 18 | 56.1; 0.1, and later 62.4; 0.1 | 92.7; 91 | 87.4; 29 |
| 16 | 1 ms | 89.8; 52 | 33.1; 0 | 74.1; 78 | 88.3; 52 |
| 3 | 10 ms | | 80.7; 7 | | |
| 16 | 10 ms | | 83.0; 12 | | 93.3; 82 |

Bare UDP's own figure at 4 moved by 19 points between two minutes, so only large differences mean anything. These are the large ones.

1. **A wait of 1 ms is too short for such machines.** With it a server deferred 40 to 142 of a page's calls, and with 10 ms, 2 to 9. Each deferral costs a round trip of 4 ms and two sends. A send through the tunnel is charged to its request, so a read was thought to cost 72 µs.
2. **The copies saved few sends.** A builder made 81 to 130 for a page, against 113 to 117 with three copies. In the worst run only 6% of one server's reads were answered by a copy. A client that met a lagging copy avoided it for up to a second.
3. **Feeding the copies took about 1,800 sends a second** on each server, which is over a third of its sends at this light load.
4. **Every page met the slowest server,** which reported no load.

[Steering round slow servers](slow-servers.md) was built for the second and the fourth.

## Why callers refuse

Callers refused 4 to 30% of their own calls, while servers with the longer wait refused 0.1%. We guessed that [congestion control](congestion-control.md) took a starved server for a full network. "Count why a caller refuses calls, with switches to try" ran on 32 servers with 8 copies, twice.

**The guess was wrong.** In the quieter cluster, calls in time were 93.4 and 92.4% as shipped, 94.6 and 91.2 with no congestion control, and 93.0 and 93.7 with a caller's own shedding off too. Bare UDP had 97.7. In the noisier one, the caller's own cutoff was met at least nine times as often as the network's. Three of its eight builders had 60% of their time stolen, and refused over 80%. That is what they should do.

"Try hedging at a first long silence" also let a read leave a silent server at its first timeout, whatever the budget for hedges. One run of each variant kept 50 to 57% of calls in time, between controls of 67 and 51, before a builder failed to load its keys. That shows nothing, so it was not kept.

## The answers

A fourth cluster of 64 servers and 16 builders was quiet: under bare UDP the hypervisor took about 1% of its time. It ran `93a2f84c`, with the defaults but for a deadline of 45 ms, at 7,500 calls a second for each server.

    lab/fleet/machines.py … --sizes 4 64 load --seconds 8 --seeds 1 2 3

| three runs in turn, % | in time at 4 | in time at 64 | goodput at 64 against 4 | pages whole at 64 |
|---|---|---|---|---|
| three copies | 99.7, 99.7, 99.7 | 94.6, 94.8, 90.8 | **94.9, 95.1, 91.1** | 43, 30, 36 |
| bare UDP beside it | 99.9, 99.8, 99.6 | 99.7, 99.7, 97.4 | 99.8, 99.9, 97.7 | 99.6, 99.2, 96.5 |
| 16 copies, for 6 s | 99.7, 99.2, 98.3 | 46.0, failed, 47.6 | **46, 48** | 0, 0.1 |
| bare UDP beside it | 99.6, 99.4, 98.4 | 99.7, 99.2, 99.4 | 100, 99.8, 101 | 99.7, 95.7, 98.3 |

In the run that failed, one server left the rig's own call unanswered for 2 s. An earlier single run with three copies kept 96.2%.

**So 95% is narrowly missed with three copies, and read copies make it far worse.** We had expected the opposite. These are single runs at 64:

| copies | 3 | 4 | 8 | 16 | 16, at 0.7 of the load | 16, at half |
|---|---|---|---|---|---|---|
| calls in time, % | 96.1 | 90.2 | 72.9 | 46.0 | 81.4 | 97.2 |
| a builder's sends for a page | 137 | 138 | 175 | 217 | 153 | 105 |
| the servers' | 146 | 166 | 217 | 276 | 320 | 360 |
| a server's cores: busy, and taken by the hypervisor | 1.22, 0.04 | 1.27, 0.07 | 1.38, 0.26 | 1.41, 0.41 | 1.34, 0.23 | 1.26, 0.13 |

- **These servers are limited by sends.** The tunnel and the host's own work count against their two cores, and the hypervisor starts to take time at about 1.25 busy ones. Three copies are just under that.
- **Feeding does not shrink with the server.** A holder pulls up to 2,500 times a second, and answers as many pulls, whatever its cores and its load. At 17 µs a send, that is under a tenth of one of the target server's 16 cores. Here, 16 copies at half of the load took as much CPU as three at all of it.
- **Reads did not keep to their cells.** A page should have reached 16 servers, and made 105 sends before any overload. Those cells are too small for [the rule of one copy a shard](slow-servers.md), and each shard was written 9 to 18 times a second. So we guess that a session often met a copy that was behind the last one that it had read.
- **The overload then fed itself.** With 16 copies a page drew 100 probes, 67 retries and 128 grants, and callers shed only 4% of their calls. Servers that are full of sends seem not to publish a cutoff soon enough. We did not trace that.

What might help, and was not tried: pulls that are paced by their measured cost, and the rule of one copy a shard for smaller cells.

**The power cuts were repeated** on that cluster, with three copies: one server off, then six of a rack, then one, 26 s apart. Pages ran at 3,750 calls a second for each server.

| | |
|---|---|
| writes that `oncue verify` saved and read back | 235,075, with none lost or repeated |
| its reads | 472,406, with none wrong |
| pages' calls, whose written keys were read back too | 32.2 million, with none wrong |
| servers that shared no shard with an absent one were ready after | 5.6 to 7.9 s |

Fifteen of the sixteen runs of `verify` kept every promise. In the other, no answer was wrong, but one call took 146 ms with a timeout of 100. The shards of an absent server waited until it was back. About a quarter of the pages' calls failed, in the cuts and at those shards.
