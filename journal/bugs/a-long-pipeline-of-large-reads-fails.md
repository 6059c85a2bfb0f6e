# The first reads of a long pipeline of large values fail

**Open.**

**How it showed.** On an idle cluster with two CPUs, 23 to 26 of 100 pipelined `get`s of 1 MB timed out. Two at a time all passed. `0be6ce6b` does the same.

**Who found it.** A model that checked the promises of `d64d0235`.

**Cause.** A pipeline of up to 32 requests must have all its replies in one timeout, even from a dead shard. So the first 32 are started whatever their size, and 32 MB cannot come in 40 ms.

**Options**, neither of them built. To pace reads by their size from the first would give a short pipeline up to eight timeouts in an outage. The gateway would have to know that a pipeline is long before it starts any of it, and the count of unread bytes does not say that. It needs to parse ahead without starting.

**Test.** `a_long_pipeline_starts_only_a_few_reads_of_unknown_size`, which is marked.
