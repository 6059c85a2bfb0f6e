# Laying a benchmark out on one machine

All figures are single runs of `peak` at `--scale 0.25`, on a 32-vCPU guest whose host had other work. They show causes, not results.

## The store's promises, at full speed

A caller can check a value's bytes by itself, but not whether the write that made it was refused, or whether a newer one was due. That takes all builders' writes.

- *Check as the run goes.* Not built. It needs state for each client and key, shared between processes, on the path of every call.
- *Record, and check afterwards with the fault tests' checker.* Chosen. A read adds 48 bytes to its core's list, whose memory was touched beforehand.
  A write is recorded when it starts, so one that never ends is there too. A 20 s run of `faults` had 3.1 million records.

## What disturbed the writes

With the real store, the slice held 99.9% of reads within 2 ms but missed on writes. We looked for the rig's share of that.

| finding | evidence | change |
|---|---|---|
| Earlier writes to the same disk, probably a build's, hold up flushes | one run just after a build saved no write for 1.1 s | flush the file system before each run |
| The disk's interrupts went to the last core, which was polling | `/proc/interrupts` | the first and the last core are left spare |
| The disk is most of the tail | writes' p99 was 6.3 ms on the disk and 1.3 ms on `tmpfs` | none: measured runs flush to a disk |

**A wrong guess.** A write wakes several sleeping threads, and waking an idle virtual core is slow. So we kept the spare cores awake with idle-priority spinners.
Writes' median fell from 1.1–1.4 ms to 0.8 ms. But in three runs of three the whole machine then stalled for about 10 ms at a time, and calls within 2 ms fell
from over 99.9% to 98.8–99.6%. The host seems not to give all 32 cores at once. The spare cores now sleep.

## A restart on its own cores

A restarted server loads its keys with a thread for each shard. On the spare cores that would slow every other server's log, which no fleet would see.
So a process starts on the cores that it will poll, and only its store's threads go to the spare ones.

## A running cluster

`--cluster` could have started compute servers of its own beside the running store. Then half of the calls' work would not be on the cluster that was asked about.
Instead `oncue up` gives its servers one more service, which does whatever work a request asks. The price is that all of a workload's services share it and one cache.
The keys are written through the store, and the builder is handed the loader's position, so that it never reads what an earlier run left.

## Faults, and a host that is not ours alone

The same build gave very different latencies from one minute to the next, so the report now has `steal_share`.
Every full run of `faults` on a cluster of 8 that we made while building the rig:

| build | steal | `wrong` | `outcome_max_us` | `write_gap_max_ms` | `within_slo` |
|---|---|---|---|---|---|
| the first with the store | not measured | 0 | 22,788 | 120 | 97.9% |
| later | 2.1% | 0 | 22,566 | 120 | 93.9% |
| the same | 10.8% | 0 | 28,490 | 311 | 82.3% |

None reached the target of 99%, and the last also missed the 200 ms for writes. In the first two the misses were spread over the run, not gathered at the faults.
Just before the last, `peak` with no faults at all had 87%. A page puts about 37 calls on each 2-core server at once, so on a slow host two pages that meet exceed the 1 ms wait.

Two costs here are the benchmark's own. Probing 32 shards every 10 ms is 3,200 writes a second, against the workload's 360.
And one core makes a whole page before any of it is sent, which took 0.3 to 0.6 ms. Preparing the payloads ahead should save part of that; it is not built.

## Details of the rigs

- A tenth of the machine's cores, or on a cluster an eighth, is kept for all that does not poll. A slice's two other replicas run there, with one more core for every 14,000 writes a second, if the builders can do without it.
- With `--tokio-pages`, and for other systems, tokio's workers get a quarter of a builder's cores and at least two. No share of `cpu` counts the spinning that keeps those awake.
- Keys are written into the data folders as a snapshot before the servers start, with the store's own code. So a restart reads them from the disk, and an empty disk is sent all of them.
- Shard `n` of every cache is on servers `n` to `n + 2`, and compute services are where `oncue::scatter` puts them. Unless they `may_overlap`, faults spare two of each cache's replicas, but not those of a compute service.
- A played shard's three replicas share one copy and are never behind. A value that the run has not written is made from its key. A played server does not take the wait for its real core for load of its own.
- With `fleet.builders = 0` the servers of a cluster build the pages. A slice, or a workload with faults, uses separate builders all the same, and says so.
- A compute call's answer follows from a hash of its whole request, whose first 8 bytes hold its work and its answer's size. A stored value follows from its key and the ID of its write. A read has the same bytes as a user's, so its server draws `work_us` itself.
- A capacity search runs a rate until two runs agree, each with new processes and the next seed. The miss that bounds the result is decided a second time at the end. A wrong answer ends the search, with a capacity of 0.
