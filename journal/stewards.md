# Who moves shards, and how they know that a server is gone

**Problem.** Something must turn "drain s2", or a server's silence, into moves, and see them through although anything may
die. No machine's work may grow with the fleet's calls, and calls must not need etcd.

**Who.** These were weighed by reasoning, not measured.

| | against it |
|---|---|
| the `oncue cluster` command | A closed laptop leaves a move half done, and nobody repairs at night. |
| a controller, elected through etcd | One more thing to deploy, and nothing for a map in a file. |
| every server | N² status calls. |
| three of the servers, with no election | Each does the same survey, and they sometimes race to write. |

We chose the last. A step is a pure function of the map and a survey (`steward/plan.rs`), written by compare-and-swap. It
keeps no state but how long things have been so, by its own clock, so a new steward waits longer and never less. A race or a
wrong step is harmless, because [the shard decides](moves.md).

At first the stewards were simply the first three servers with replicas. But those keep their replicas until a steward moves
them, so if all three died, nothing could ever move again. A server that is drained now passes the duty on at once.

**Gone.** A lease in etcd would make etcd's outage look like the death of every server. So a server is gone when the steward
has not heard it for the whole wait, and the leaders of its shards, who hear it in their heartbeats, all miss it too. A
steward that is cut off hears no leader, and so does nothing. Beyond a tenth of the fleet, nobody is given up.

**etcd.** One key needs a get, a swap and a watch, through [a library](etcd-client.md).
The map is one value, 18 kB for 250 servers, so that a change is one atomic write. Each change sends all of it to every watcher.

**250 servers.** One machine of 32 cores, loopback, two sleeping threads a server, and nothing else running:

    oncue up --servers 250 --etcd --benchmarks --dir DIR
    oncue bench workloads/demo.toml --on cluster --cluster DIR/cluster.json --scale-keys 0.002 --scale X

It was ready in 1.0 s and in 0.7 s, with 19 MiB a server. Each row is one run, of 5 or 6 s. A page is 300 calls, and no
answer was wrong. CPU is in percent of one core, over 2 or 3 s.

| X | builders | pages a second | calls answered | within 2 ms | page p50, p99 in ms | median server | stewards | etcd |
|---|---|---|---|---|---|---|---|---|
| idle | | | | | | 1.3 | 2.0 to 2.5 | 0.7 |
| 0.01 | 1 | 77 | all 115,800 | 85% | 2.6, 6.5 | 1.6 | 2.0 to 2.9 | 1.0 |
| 0.04 | 1 | 314 | 565,499 of 565,500 | 71% | 3.5, 11.1 | 2.7 | 3.8 to 4.4 | 1.0 |
| 0.08 | 4 | 621 | 931,192 of 931,200 | 81 to 84% | 2.7, 7.3 to 9.2 | 3.3 | 4.1 to 5.9 | 0.6 |
| 0.16 | 1 | 1,216 | 27% | 0.4% | | 3.7 | 4.3 to 5.8 | 0.5 |

etcd's work is flat. The stewards are about one point above the median when idle, and one to three under load, where the
busiest other server is as high (5.5). In a fault test, etcd got 4 messages beside 20,000 calls.

The SLO is missed at every rate, even the lowest. We did not take that apart. The likely cause is that each call wakes a
sleeping process, which a fleet's polling cores do not pay for. In the last row the servers are nearly idle, which points at the
one builder. So this shows that 250 servers form, stay up and answer rightly, and says nothing of capacity.
