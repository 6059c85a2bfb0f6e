# A full gateway queued, and did not refuse

**How it showed.** Beside 1,000 connections that each get 300 keys at a time, a lone `get` took 163 ms at the median, and at another gateway 0.5.

**Who found it.** The review of `98c567c`.

**Cause.** Room was judged only within one connection. Once the threads were full, a request waited for one with no clock, and its timeout started only when it was read.

**Fix.** A request's time runs from when its connection was woken. Threads that are over 1 ms behind go on reading, but a request starts only in its turn, which comes when a thread has nothing
else to do. One that has a quarter of its time left by then is `busy`, as is what lay in the socket behind it. A refused `get` is never taken apart into keys, and while requests are being refused [long lines are read in larger pieces](a-long-get-takes-its-pipeline-out-of-the-socket.md).
Refusing whenever the threads are late would fail bursts that fit in a timeout. A bound on what is in flight would let a dead shard use it up.

**Test.** `a_lone_request_ends_in_time_at_a_full_gateway`, `what_the_threads_cannot_start_in_time_is_refused_and_costs_no_call`,
`a_long_pipeline_waits_once_at_a_full_gateway_*`, `a_lone_request_passes_a_crowd_of_large_ones`.

**Cost.** A request that would have waited 30 to 40 ms for a thread is now refused, though it might just have ended in time. Below that, no cost stood out from the noise.
These are single runs of 1.5 s, with a gateway of three CPUs, and clients that ask again at once.

| connections | each asks for | served a second, before | after | p99 in ms, before | after |
|---|---|---|---|---|---|
| 200 | 1 key | 77,000 | 71,000 | 10 | 7 |
| 1,000 | 1 key | 63,000 | 76,000 | 29 | 23 |
| 100 | 300 keys | 4,700 | 5,700 | 52 | 39 |
| 1,000 | 300 keys | 2,400 | 3,400 | 368 | 53 |
| 500 | 3,000 keys | 710 | 510 | 1,100 | 42 |
| 900 | 16 writes | 8,400 | 40,000 | 198 | 42 |
