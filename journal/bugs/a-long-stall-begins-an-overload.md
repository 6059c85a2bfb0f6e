# A long stall, or two short ones, began an overload

**How it showed.** In simulation, 100 callers each keep one call open to a core, and wait for 10 ms of their 20. After one stall of 35 ms they were shed until the cutoff's test, 2 s later.
Two stalls of 8 ms did the same if they came within 250 ms.

**Who found it.** It was left over from [the fix for short stalls](a-short-stall-begins-an-overload.md).

**Cause.** A trace of the controller showed two.

- Calls wait at their caller while its server is silent, and then come with as little as 3 ms left. Those were lost, and the controller took 3 to 6 ms for the callers' timeout. The usual wait of 10 ms then looked like a flood.
- Losses within 250 ms of each other count as one row. So the first loss of a second stall showed that losses had gone on for longer than a timeout.

**Fix.** The timeout at risk is at least that of the most hurried page that has lately come. And a row of losses ends when a queue has stood still for 2 ms and the time of 16 calls.
With 100 and 120 callers, no single stall that we tried from 4 to 58 ms begins an overload now, nor do those of 100 and 300 ms. Nor do three of 4 to 45 ms that are 80 or 150 ms apart.

**What was not built.** The longest timeout of the lost calls would be simpler, but one patient call would then hide a flood.

**Test.** `a_stall_that_outlasts_the_timeout_begins_no_overload` and `stalls_that_come_close_together_begin_no_overload`.

**Cost.** A comparison for each page. A mild overload on a core that keeps stalling is found only once its losses outlast a timeout between two stalls, or its wait nears the timeout. It was not measured on real cores.
