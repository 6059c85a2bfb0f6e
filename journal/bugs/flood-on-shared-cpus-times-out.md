# On shared CPUs, a flood can have more than 4 writes in 1,000 time out

**How it showed.** It is what is left of [the collapse](write-flood-collapses.md), and shows mostly just past capacity.
Where servers wait for CPUs, up to 4.5% of writes time out, or 7% on a very slow machine. Under 80% may be saved, or a tenth if the gateway is starved too.
With values of 500 KB, from 0.1 to 8% time out. A machine that loses much of its time to a hypervisor may also have elections.

- With four servers on two CPUs, or on four beside full gateways, one step of six had 0.6% of timeouts in one run of two.
- On two CPUs, in both runs, one step saved only 57 to 67% of an earlier one. The lightest step saved 1,300 to 1,500 a second with 8 to 13% `Busy`, where `98c567c` saved 3,400
  with 0.8% failing. The second flush may be much of that: with the gates held open it saved 1,100, with 11% failing.
- With 300 callers and three servers in one process on eight CPUs, up to 2.2% timed out.
- With values of 500 KB and servers of one CPU, 1 to 2% timed out at two to four times the connections that fill them, and 0.3% or less beyond that.
- With values of 500 KB, four servers on two CPUs and 64 connections, 7 to 9% timed out and 25 to 55 were saved a second. Some steps of 1.5 s had elections.
  `98c567c` saved one a second there, and half timed out. [That case now has 0.1 to 0.6%](large-floods-pass-the-gates.md), and had no election in five steps. With fewer connections, or four CPUs, up to 8% still time out.
- With such values, 100 callers and three servers in one process, 5 to 65 were saved in 2 s, where eight writers saved over 1,000. Another caller's small writes were mostly refused meanwhile. That was not traced either.
- With 256 connections that rest for only 5 ms after a failure, and a gateway whose four CPUs other programs also want, 800 to 1,600 are saved a second, where 32 connections save 8,000 to 18,000.
  The gateway refuses about 180,000 a second then, and starts a request only when a thread has nothing else to do. [Two causes are mended](../one-controller-for-writes.md#what-the-gates-gained-instead).
  A third was that it parsed and kept whole pipelines while they waited for a turn, 8,000 requests in all, and so refused them from cold memory. They now wait in their sockets, with their time running.
  A gateway on one CPU saved 88,000 a second from 32 connections. From 256 it saved 14,000 and 16,000 before that change, and 31,000 and 69,000 after it, in runs in turn. From 1,000 it still saves only 900 to 13,000, and refuses over 500,000.

**Who found it.** Not recorded.

**Cause.** Where threads wait for CPUs, an attempt takes 6 ms with no flood at all, and one in a hundred takes three times the median. Most of that is spent in
replicating and flushing, after the write can no longer be refused. A gate also grows bold again after 5,000 answers, and the next stall then catches all that is open.

**Fix.** Open. A lower target (15% of the timeout) kept timeouts at 0.2% or less, but halved the rate. Counting only queues of over 2 or 3 ms raised the rate and
gave 1 to 6% of timeouts. [The server's notices](gates-close-on-servers-that-wait-for-cpus.md) did not end it: the test then passed in three runs of four, and had 4.1 timeouts in 1,000 in the other.
They raised the timeouts along with the rates: with four servers on two CPUs that other programs also used, 0.3 to 1.4% timed out at 32 to 256 connections, where up to 0.4% had, and about twice as many were saved.
In simulation, a flood of servers that wait 2.8 ms for a CPU keeps to 4 timeouts in 1,000 only by saving about a third of what a light load does.
With four servers on two CPUs, four fifths of a write's time is spent after its leader has taken it, and a disk's two flushes together are about a tenth.
Letting calls wait 30 ms for a core changed nothing that stood out from the noise, nor did sending every frame at once.

These were then tried in alternating steps of 1.5 or 2 s, with 32 connections to four servers on two CPUs. None is kept.

| Tried | Saved a second | Timeouts |
|---|---|---|
| Nothing | 6,900 to 9,400 | 0.13 to 0.40% |
| Turns of 32 attempts for each shard, and not 8 | 6,700; 8,400 | 0.82%; 0.21% |
| A server refuses a write that has less time left than the mean of all its shards' saves and two mean deviations | 7,300 to 10,200 | 0.01 to 0.37% |
| The same with four | 5,100; 6,900 | 0.38%; 0.14% |
| A margin of seven deviations at the gate, and not five | 7,400; 8,100 | 0.08%; 0.39% |
| The engine's refusal shrinks the window | 6,100; 8,100 | 0.35%; 0.37% |
| The servers' threads run as `SCHED_BATCH` | 10,400; 11,000 | 0.19%; 0.07% |

The forecast halved the timeouts of large values, but added nothing that stood out once those were spaced, and one slow shard would raise it for all.
`SCHED_BATCH` also cut the engine's refusals to a fifth. But beside programs that never sleep it saved 40% less of a light load, and had timeouts where there had been none.
Slices of 0.1 to 0.5 ms for the cores did not help. What mattered most was the time that the hypervisor took: in steps that lost a fifth of it, 3 to 10% timed out. The table leaves such steps out.
Not tried: one call for many sessions' writes.

[Two causes in the client](../flood-timeouts.md) were mended later, and the audit's floods then passed on a quiet machine. At a load of 100 on 32 CPUs, up to 2.9% still timed out.
A flood of pages that mostly read [can also get a third of the answers](../verdicts.md#what-else-it-found) that a light load does. It is not known whether the cause is the same.

[Ending the yields](yields-cost-whole-time-slices.md) about halved the audit's timeouts, but three steps of six still had 0.5 to 1.4%. Both marked tests failed about as often as before, with 0.4 to 0.9%. What is left in the trace is threads that are preempted at work, on CPUs that are 73 to 90% busy.

[A later trace](../one-cpu-idles-in-a-flood.md) found one of two CPUs idle while threads queued for the other, and lists nine more trials.

**Test.** `few_writes_time_out_in_a_flood_whose_callers_and_servers_share_their_cpus`, `a_flood_of_large_values_on_two_cpus_has_few_timeouts_and_no_election`.
