# A thousand real servers

## The question

Do 1,000 servers with four caches start, come back from a power cut within 30 s, and repair, add or drain a tenth within 60 s and 60 versions of the map? Moves had been run on only 50.

One machine cannot say. An idle server with 120 replicas took 7.6 to 8.6% of a core at `f289b03e`, so the fleet needs about 80 cores to do nothing.
[An earlier run](map-in-etcd.md#the-layout-as-built-and-what-grows-with-the-fleet) slowed the servers' clocks eight times. That also gives a steward eight times the CPU and the link for each of its seconds, which hides just the limits that we are looking for.
We tried it again beside other work, where the servers got 8.5 cores, and stopped it unfounded after 40 s of their time.

So `lab/fleet/scale.py` now runs on several machines at once. The smallest cluster that leaves the servers half of its CPU for the work is 25 machines of 8 cores, each of which holds a rack of 40.
Those turned out to be 80 to 95% busy in every step, and the slowest held elections while idle. So the second run had 50 machines with 20 servers each.
The last two have 40 machines with 25 each, and one for etcd. A round trip took about 2 ms, through tunnels that run on the machines' own cores.

## The runs

| seconds (versions of the map) | machines | MTU | start and bootstrap | 1% absent | repair | add | drain |
|---|---|---|---|---|---|---|---|
| `32e484c8` | 25 | 1500 | 39 | 43 | 32 (9) | over 80 (8) | |
| `ee22bc22` | 50 | 1500 | 56 | lost | | | |
| `5763cef5` | 41 | 9000 | 32 | 9.8 | 9.0 (3) | 33 (10) | 28 (10) |
| `5763cef5` | 41 | 1500 | 19 | 12.4 | 8.4 (3) | 30 (11) | 25 (9) |

Each of the last three steps moves 12,000 replicas. No server had over twelve peers afterwards. Clients' calls failed in none of the repairs, and in 0.1 to 0.3% while servers were added or drained.
The first row's 43 s is for 99% of the replicas on *every* machine, which is stricter than 99% of the shards.

## What was wrong

**A survey asked everybody at once.** 1,000 answers, which we calculate at 11 MB or more, had to come within 200 ms, and bootstrapping kept 40,000 orders polling. We found that by reading, and it was mended before the first run: 128 servers are asked at a time, and 512 shards told.
A survey of a fleet that is all silent now takes 0.4 s for every 128 servers.

**Filling a server sorted the whole fleet for each move.** That was half of the CPU of the plan's test on 1,000 servers, and a steward's step took 10 s. It now chooses from the 64 best offers until a move gives somebody a new peer. Recording a move no longer searches all the servers either.

**The stewards' links filled.** In the second run their machines were 80% busy while most others were at 40%. After the power cut, the script's own connections to one of them broke, and we lost the run. Each status then carries a sentence of advice for each of 120 replicas,
and each starting server asked all three stewards for 5 KB, 2.5 times a second. Statuses are now compressed with LZ4, and a server asks one steward a round. Sending only what has changed would save more, but needs state at both ends, and was not built.

**etcd shared a steward's machine**, which was the rig's fault. It sent 872 MB for a bootstrap that needs 370.

The changes were not timed one by one, and the rig changed with them.

## What is left

A steward takes 55 to 76% of a core while nothing happens, where another server takes 10%. That grows with the fleet, so at 10,000 servers its rounds would take several seconds.
Bootstrapping still needs every server's answer in one survey. On one crowded machine 250 servers never all answered within 200 ms, so it now gives them a second. On a machine that other work kept full, that was still too little.

Names were run again on one machine, with 6,000 instances and 2,000 callers. etcd took 0.48 cores when idle, all were back 7.2 s after its restart, and no lease expired. It took 2.4 cores while they started, and 1.3 after the restart.
