# A batch ran too near its deadline

**How it showed.** In an overload on shared CPUs, with calls of 2 ms and a timeout of 60 ms, batched calls had 87 to 506 timeouts in a run, where single ones had 12 to 61. About as many were answered. On quiet CPUs both had under ten.

**Who found it.** A model that tested batches on real processes, before they were released.

**Cause.** A loaded server keeps an eighth of a single call's time for its answer. A batch kept an eighth too, but at most 2 ms. So a stall of 3 ms near its end left all its writes in doubt.

**Fix.** The 2 ms are gone. With timeouts of up to 16 ms nothing changes.

**Cost.** Calls that would have ended in the last eighth of their batch's time are `Busy`. A batch brings about 3 ms of work for each core, so only one that began late has any.

**What stays.** A batch has one response, so a stall that outlasts its deadline still takes the calls that had already run.

**Test.** `a_stall_in_the_last_tenth_of_its_time_leaves_no_write_of_a_batch_in_doubt`.
