# The first reads of a long pipeline of large values fail

**How it showed.** On an idle cluster with two CPUs, 23 to 26 of 100 pipelined `get`s of 1 MB timed out. Two at a time all passed. `0be6ce6b` does the same.

**Who found it.** A model that checked the promises of `d64d0235`.

**Cause.** A pipeline of up to 32 requests must have all its replies in one timeout, even from a dead shard. So the first 32 are started whatever their size, and 32 MB cannot come in 40 ms.

**Fix.** A connection whose values are large or of unknown size peeks at its socket, and counts the requests there with a copy of its parser. With over 32, it is paced from the first. It then also reads less than 128 bytes at a time if its keys are short, since those could hold eighteen requests.

To pace every pipeline from the first would give a short one up to eight timeouts in an outage, and the count of unread bytes does not tell a long one.

These are the failures of 100 `get`s of 1 MB, on a new connection to a real cluster, in runs of eight. The machine's 32 CPUs had a load of 65 to 200, which changed from run to run.

| | keys of 2 bytes | keys of 19 bytes |
|---|---|---|
| before | 1 to 28, 8 to 32, 10 to 92, 30 to 62 | 0 to 10, 10 to 25, 20 to 86 |
| the count alone | none in seven, and 17 in one | none |
| as it ships, just as a compiler and other tests started | 4 to 75 | one key that could not be stored |
| as it ships, between two of the runs from before | none | none |

**Test.** `a_long_pipeline_starts_only_a_few_reads_of_unknown_size` and `a_short_pipeline_starts_all_of_its_reads_and_a_long_one_few_whatever_its_keys`.

**Cost.** Up to five more system calls, and a second parse, for a connection's first reads and for those of values over 230 KB. A new connection's long pipeline of small values waits one round trip after its first five.

**What is left.** Over TLS, and just after a write, the first 128 bytes are read unseen. A pipeline whose first piece to arrive has up to 32 requests passes for a short one.
