# A long `get` took its pipeline out of the socket

**How it showed.** A `get` of 2,400 keys was followed by 300 pairs of `incr` and `get` of one key. Of those 600 requests 511 were `busy`, at a gateway that refused nothing to its ten other clients.

**Who found it.** Not recorded.

**Cause.** Threads that were [over 1 ms behind](full-gateway-queues.md) guessed that a long line had half as much again to come, and read that much. What lay beyond the line's end was read with it,
and had one timeout for hundreds of flushes.

**Fix.** Only a gateway that is refusing requests guesses. Any other reads 128 bytes at a time, and keeps its thread through the first 32 KiB of a line, since a second wait for it would not count against the request.

**Test.** `what_follows_a_long_line_stays_in_the_socket_though_the_threads_are_behind`, `the_line_of_a_short_pipeline_waits_for_its_thread_only_once`.

**Cost.** Twenty connections that each get 2,400 keys at a time were served about 1,030 times a second, against 1,310, with a p99 of 39 ms against 34. Each is the mean of three runs of 1.5 s on a crowded machine.
