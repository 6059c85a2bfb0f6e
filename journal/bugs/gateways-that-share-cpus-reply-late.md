# Gateways that share their CPUs reply late in a flood

This is open.

**How it showed.** Two gateways shared two CPUs, and a flood of writes kept those about 80% busy. In most runs from 1 to 30 requests in 10,000 took over 50 ms, and the slowest 55 to 77.
With faults and no flood, two runs in seven had a few replies of up to 54 ms. On a machine that lost CPU time to its neighbours, a few in 100,000 took up to 85 ms without a flood.

**Who found it.** Not recorded.

**Cause.** Twelve threads take turns on two CPUs. In a trace of the flood, connections that had been woken waited up to 31 ms for their thread, and a timer of 1 ms took up to 39.
A request may use 40 ms, so a wait of over 10 near its end makes it late. Without a flood, most were [closes that came late](a-fences-close-comes-late.md).

**Fix.** None was found. Fewer threads (two or one for the connections, and one for calls) and a scheduler's slice of 0.3 ms each left late replies in most runs.
`SCHED_BATCH`, for all of a gateway's threads or for either kind, changed nothing that stood out. In those 15 steps, each that had more than three late replies had also lost 2% or more of its time to the hypervisor.
[Ending the yields](yields-cost-whole-time-slices.md) left no late reply in six audits on quiet CPUs, but did nothing for the marked test: its slowest reply took 77 to 87 ms in four runs, against 72 to 94. Its 256 client threads and its servers may use the gateways' CPUs too, and it counts its own threads' waits.
With the clients and the servers on two other quiet CPUs, 109 and 324 pipelines of 41,000 were late, and the slowest took 65 ms. In a trace of the late ones, most were read within 8 ms, and then waited 4 to 21 ms for a thread after their last outcome had woken them.
Having tokio always take such wakes first left 90 and 274 late. With one thread of each kind as well it left 89, of which 77 came in the flood's first 0.3 s.
Give each gateway CPUs of its own, or a shorter `--timeout-ms`.

**Test.** `gateways_that_share_two_cpus_reply_in_time_in_a_flood`.
