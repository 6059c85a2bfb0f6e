# An admitted write waited over 1 ms for the engine

**How it showed.** On servers of one CPU, over 1 ms passed between a write's arrival and the engine taking it for 18% of writes at 63,000 a second, and for 70% just
past capacity. Nothing outside the process showed it.

**Who found it.** The review of `98c567c`.

**Cause.** A write's handler only puts it in the engine's inbox, and nothing looked at how long it lay there. The engine read the inbox once in a turn of all its
replicas, and after a long turn only on its own thread, which may have to wait for a CPU.

**Fix.** The engine refuses a write that has waited longer than its host's `core_wait_max`, and its sender tries again. `oncue_store_engine_wait_seconds` has the
waits of the rest. So that few are refused, the engine also reads its inbox between replicas, and a core that may not take a whole turn still hands its news to the replicas.
A write that has been taken waits in its shard's line for a round, which is not counted.

**Test.** `a_write_that_has_waited_too_long_for_the_engine_goes_back_to_its_sender`.

**Cost.** With three servers of one CPU each, on a shared virtual machine, in single runs of 1.5 s:

| saved a second | 64 connections | 300 | attempts sent back in 2 s |
|---|---|---|---|
| no limit | 56,300 | 67,600 | |
| the refusal alone | 45,800, and 2% `Busy` | 52,800 | 34,800 and 131,900 |
| as it is | 55,700 | 64,800 | 6,900 and 17,700 |

A write that is sent back takes about 1 ms longer.
