# Finding services by name

**The problem.** A caller could only be given addresses, at most eight for a shard, and had to restart to change them.

**One table, three sources.** etcd, a file and DNS each yield the same thing: hosts, and the shards that each serves. A stateless
service is one with a single shard, and DNS is a file of one line, so neither has code of its own.

## Hundreds of replicas

A call keeps the replicas that it has tried in one byte, and weighs all of them, so eight is its limit.

| option | |
|---|---|
| raise the limit | Not built. Each call would weigh hundreds of routes, and a page has hundreds of calls. |
| a fixed subset for each caller | Not built. A few callers would load a large fleet unevenly. |
| a ring of overlapping groups of eight, made when the list changes | Built first. A killed host stays listed, so groups thin out: with three quarters dead, 13% of hosts' groups have no other that lives. |
| **draw eight that answer, for each call** | One allocation for each call, and only for shards of more than eight. It needs no thread to regroup, and is less code. |

**What the test found.** It kills 150 of 200 hosts, five at a time, under load, and a read timed out after 30 s. Besides the thin groups, a read
could have three attempts open, and never gave one up. With three replicas that had never mattered. The first cure had the eldest give way if its server was silent. That failed on a
busy machine, where the one live server was only late. So now every attempt stays open. That still failed one run in twenty on two busy cores: the live server
sent the read on, and five dead ones used up its six attempts. Those at silent servers no longer count.

With two replicas, one run in 24 on busy cores also left a read to time out. The replica that lived had been late a moment before the other was killed, so it counted as
silent, and only *new* calls pinged silent servers. A caller that makes one page at a time makes none. Now an overdue call pings them too.

## When to believe that a host is gone

In etcd a key vanishes when its host dies. It also vanishes when the hosts cannot reach etcd and the callers can, or when etcd comes back empty.
A caller that believed it would then send all of a service's load to the last host to lapse, or the first to return. Calling a dead host costs one hedge,
so the safe mistake is to keep it: for one more lease, and for as long as all have lapsed. A host that leaves on purpose says that it serves nothing, which is believed at once.

For the same reason an empty answer from DNS, or an empty list in a file, changes nothing.

**The system's resolver** is asked once a second, in place of a DNS library that would honour lifetimes. It already knows the
machine's search domains and `/etc/hosts`, and retries over TCP when 100 addresses do not fit in a datagram.

## The rules of a division

These were the rules of `0d5881fc`. They left seven known issues, and went when [an operator was given the choice](shard-count.md).

Four sets of fixes to the choice of the number of shards each left a twin of their bug, since each guarded one path. These rules replace those guards.

1. Absent hosts are waited for by [one clock, which runs only while etcd is heard](bugs/a-withdrawal-counts-an-outage.md).
2. A host that withdraws decides nothing. It may put back what it knows, and call the roll.
3. [No withdrawal cuts short the time of vanished hosts](bugs/a-spare-gives-up-its-division.md) that could make their division whole.
4. [Every division gets a date](bugs/a-change-in-a-trial-is-never-dated.md) once it has been whole for 20 s, however it came into use.

## The proof

[Lanternway](../examples/lanternway/src/main.rs) builds 10,000 pages one at a time, each in two rounds and within 50 ms, while a leaf is killed, another added and a third drained.
These are all the runs that were made, on a 32-vCPU guest with nothing else running. With a file, the dead leaf stays listed.

    cargo run --release -p lanternway                           # add `-- --etcd` for names in etcd
    taskset -c 0,1 cargo run --release -p lanternway

| cores | calls a page | runs with a file, and with etcd | median | p99 | longest | pages with a hole |
|---|---|---|---|---|---|---|
| 32 | 300 | 2 and 1 | 1.3 to 1.6 ms | 1.9 to 2.6 ms | 6.4 ms | 0 |
| 2 | 30 | 3 and 2 | 0.65 to 0.72 ms | 1.2 to 2.4 ms | 5.0 ms | 0 |

## One lease and one watch for each process

**The problem.** With 6,000 instances and 2,000 callers, one etcd took 10 cores and 9.9 GB, and the leases of 2,500 live hosts expired in 31 s. Each announcement had a lease
and made three calls every 2.5 s. Each found service had a stream, a read every 2 s as a probe, and a whole listing every 30 s, which alone is 400,000 keys a second.

| option | |
|---|---|
| One watch of all of `services/` | Not built. Every host would hear of every other: four times the events, and a wider permission. |
| **One stream with a range for each service** | A host watches its own key and the division's, so it polls nothing. The probe is a progress request on the stream, and the lease is renewed on a stream that stays open. |
| After a break, list everything at once | That is 12 million keys just when etcd is weakest. |
| After a break, go on from the last revision, and check the count and the newest key | Not built. A restored etcd that has passed that revision again can match both and still differ. |
| **Go on from the last revision, and list later**, at 50 keys a second for each caller | A small service is listed at once. A revision that has gone back, or was compacted, is too. |
| Back off from a closed port too | It would break the promise that hosts are back within 3 s, and a refused connection costs etcd nothing. |

A shared lease needed two new rules. A withdrawal that fails is tried again, since the lease no longer ends with it. And of two announcements of one address, only the later is written.
The lease grew from 10 s to 20, so that a host which waits 8 s gets two tries. Callers now forget a lapsed host by a timer, where they did at the next listing, so a dead host is listed no longer than before.

**Logins.** A call that gave up after 3 s threw its login away, and etcd hashed the password all the same. The login is now a future that the next call goes on waiting for, and a token is [kept for as long as its connection](etcd-client.md#a-client-of-our-own).
8,000 passwords still take about 800 s of CPU after a restart, unless the tokens are JWTs.

    cargo run --release -p oncue-names --example names_fleet -- 1000 6

One run, beside builds on the same machine, and before the client below replaced `etcd-client`:

| | time | etcd's cores |
|---|---|---|
| all start | 56.4 s | 1.93 |
| idle, with 1.3 GB | | 0.47 |
| etcd restarts, until all are back | 13.2 s | 1.17 |

No lease expired.

### What broke it

A second model then tried it on real etcds, with the tests in `crates/names/tests/names/etcd/faults.rs`. Freezing each of three members, killing one, and compacting meanwhile broke nothing. These did, as did [two faults of logins](etcd-client.md#a-client-of-our-own):

| fault | fix |
|---|---|
| A restored etcd had a withdrawn key again, on the lease that its process still renewed. It stayed listed for as long as the process ran. A write that is applied late would do the same. | After a withdrawal the process moves its other keys to a new lease. It takes its lease IDs from one random block, to tell its own earlier lease from that of a later host at the address. Watching every withdrawn key for ever was not built, since that has no bound. |
| A withdrawal that etcd refused held up all those behind it. | A refused withdrawal is dropped, and its key ends with the old lease. |
| A stream keeps the token that it was opened with. Finding a service after that had expired broke the stream, and reported etcd as unusable for every service. | A stream whose connection has been replaced is opened again before it is asked for more keys. |

Two more were found by reading, and were not reproduced. etcd's present source answers no probe while a watch starts at a revision that does not exist yet, so an idle etcd would look frozen; 3.5.16 still answers. A watch now starts at the last revision that it has seen.
And a listing that came between the request for a watch and its answer hid that etcd had gone back, which left the watch waiting for a revision far ahead. The answer is now compared with the revision that was asked for.

## What a process asks of etcd and DNS

Open `Names` once in a process. It has one connection, one lease and one watch, however many services it finds and announces, and it reads nothing while nothing changes.
When etcd is up but fails to answer, it tries again after waits that double to 8 s. After a broken connection it goes on from the last change that it heard.
It also lists its services again, in case etcd was restored, within a second for every 50 hosts that it follows.

The shard count is in `KEY/services/SERVICE/shards`. With DNS, a process asks the resolver about once a second.
