# What isolation costs

**An attached call costs its core 12 to 19 µs more than a linked one**, as the machine is in a fast or a slow phase. That is 4 to 8 points
of 16 cores on `hot-cpu`, and 3 on `peak`. All figures are from one 32-core virtual machine, in runs of
`oncue bench WORKLOAD --on slice --seconds 2 --scale S`, with and without `--attached`, taken in turn. None is a capacity search.

| workload, scale | | handlers | transport | p50 | p99 | p99.9, µs |
|---|---|---|---|---|---|---|
| `peak` 0.6, two runs | linked | 0.152, 0.151 | 0.249, 0.245 | 36, 44 | 228, 252 | 695, 747 |
| | attached | 0.182, 0.176 | 0.260, 0.234 | 48, 40 | 271, 243 | 775, 743 |
| `hot-cpu` 0.8 | linked | 0.586 | 0.107 | 108 | 603 | 911 |
| | attached | 0.630 | 0.099 | 114 | 611 | 943 |
| `hot-cpu` 0.92, fast phase | linked | 0.667 | 0.096 | 108 | 595 | 823 |
| | attached | 0.717 | 0.097 | 116 | 631 | 959 |
| `hot-cpu` 0.95, slow phase | linked | 0.700 | 0.147 | 126 | 655 | 943 |
| | attached | 0.770 | 0.160 | 156 | 1,119 | 1,671 |

The hand-over is counted as handlers' time. Where the SLO gives way:

- `hot-cpu`. Linked held at 1.0 and failed at 1.1, twice each. Attached had 99.99% within 2 ms at 0.94, twice, and failed at 1.0, twice.
  In slow phases it failed at 0.95, and at 0.92 under a profiler. So it keeps between about 85 and 95% of the capacity.
- `peak`. Attached held at 0.87, twice. At 0.95 and 1.02 both failed, always on `profiles`, which is linked in either way. Yet linked held
  at 1.1, twice. Short bursts decide these runs, with a fifth of the cores idle, so they do not settle the ratio.

## Where it goes

Clock readings round each step, on `hot-cpu` at 0.92: the means of 6,000 turns on each of three cores, in µs.

| the host writes the seat | switch to the worker | it copies and checks | it writes the answer | switch back | the host copies and checks |
|---|---|---|---|---|---|
| 0.9 to 1.6 | 2.9 to 5.7 | 0.8 to 1.6 | 0.2 to 0.4 | 2.5 to 4.4 | 0.5 to 0.9 |

Two thirds is the kernel's two switches. Two bare processes on one CPU, passing a word back and forth, take 3.5 µs for both. We take the
rest to be cold caches, and did not measure that.

## Options

| tried | result | |
|---|---|---|
| a pipe, or `sched_yield`, in place of the futex | 3.4 to 3.8 µs a bare round trip: the same | no |
| `SCHED_BATCH` for workers, so that a wake-up never preempts | handlers 0.631 against 0.630 (`hot-cpu` 0.8) | no |
| the same for the host's cores too | 4.5 to 5.0 µs bare; 0.777 and 0.763 against 0.770 and 0.781 (`hot-cpu` 0.95) | no |
| a 100 ms slice for workers | 0.653 against 0.630 | no |
| a checksum of only the first 64 bytes | about 0.5 µs less; lost in the noise of a run | no: a scribble could become a wrong answer |
| a turn of 1.8 ms, not 600 µs, so that no honest handler is paused | 0.764 twice, against 0.770 and 0.781; p99 943 and 1,423 against 1,119 and 1,591 | no: a hang would hold the neighbours past 1 ms |

We guessed that the checksum and wake-up preemption were the cost. Neither was, so the plain futex stays. Two ideas were not built:

- *A queue in shared memory*, as first planned, from which a worker takes several requests a turn. It saves switches only when one service
  has several requests on one core. The host would have to believe a queue that a service can write, could not say which writes had been
  handed over at a crash, and would have to move the queue to each new version.
- *Workers that poll on cores of their own.* No switch at all, but then cores cannot be lent between two requests.

## Lone calls through each interface

    cargo bench -p oncue-c

These are medians in µs, on loopback with floating cores. The attached service is in C. They are of one run on a busy 32-vCPU Intel guest, so differences of a quarter mean little.
The last column is of a second run, with large requests copied as they were before [the bays](bugs/a-large-request-starts-late-in-an-attached-service.md).

| request, response | from Rust, linked | from C, linked | from Rust, attached | the same, with copies |
|---|---|---|---|---|
| 64 B, 64 B | 50 | 65 | 72 | 66 |
| 16 KiB, 16 KiB | 141 | 170 | 187 | 182 |
| 200 KiB, 64 B | 671 | 652 | 894 | 777 |
| 300 KiB, 64 B | 981 | 1,025 | 1,128 | 1,056 |
| 1 MiB, 64 B | 3,669 | 3,794 | **3,153** | 4,741 |
| 4 MiB, 64 B | 13,906 | 11,742 | **10,527** | 18,842 |
| 64 B, 1 MiB | 2,540 | 3,562 | 4,244 | 4,280 |
| 64 B, 4 MiB | 9,495 | 13,569 | 22,427 | 19,898 |

`oncue_call` copied each response, on the core that ended the call. We take that for the C caller's gap in the last two rows, and it now hands over the buffer itself. A later run had 2,587 and 9,312 µs there, against 2,087 and 7,523 from Rust.

**An attached service's large response still takes twice as long as a linked one's.** It is copied four times and hashed twice. A bay will not do for it, since the host cannot send from memory that a service can still change.

## What a fault costs the neighbours

`cargo bench -p oncue-faults --bench isolation`, one run: two cores, and 10,000 calls a second to each of three services. The victim is
not restarted. No neighbour's call, of 25,000 each time, failed or took over 2 ms.

| the victim | is well | is replaced | crashes | is frozen | spins | sleeps | scribbles |
|---|---|---|---|---|---|---|---|
| attached neighbour's p99.9, µs | 86 | 151 | 98 | 99 | 775 | 620 | 352 |
| linked neighbour's | 84 | 130 | 93 | 96 | 732 | 533 | 333 |
| the victim's calls failed or late | 0 | 0 | all | all | all | all | 195 |

## What a review of the boundary found

- A seat copied over another at the same turn had a right checksum, so a write could run twice. The checksum now covers the seat's number.
- An old version that thawed took the name back from its successor. Now the process that started last has it.
- Handlers that awaited for ever used up the service's places for waiting requests, so a mended version was refused for a minute too.
  One process may now hold only half of them.
- A turn with no answer in it was taken for one that waits. It now detaches the process.

## The design as it stands

```text
   host process                                                service process
   core n: read, admit, queue, pick ──► seat n: shared memory ──► worker n, pinned to the same CPU
           sleep ◄───────────────────── answer, and new calls ◄── handler, then sleep
   warden: ends a turn that is too long ── SIGURG ──────────────► pauses where it is
```

The queue stays in the host, so grants, shares and the 1 ms limit work as for a linked service, a new version inherits the queue, and
nothing that a service writes can upset it. The worker looks at the clock once more before it calls the handler, and [large requests are not copied](bugs/a-large-request-starts-late-in-an-attached-service.md). The code is in
[`crates/attach`](../crates/attach/src/lib.rs).

A core is taken back from any handler after 600 µs. That handler gets further turns of 200 µs within its service's share, and one in
4 ms once it is [well past its deadline](bugs/an-impatient-caller-detaches-a-service.md).
