# A client that wrote in batches held a stop for a minute

**How it showed.** pymemcache set 20,000 values, rested for 0.8 s, and went on so. A gateway's stop then took 60 s and failed, and in one run of four it cut a batch and lost 9,666 writes.

**Who found it.** A model that attacked the wait for a client's window probe, which had caused it.

**Cause.** Any batch that took 250 ms to read passed for a shut window, and renewed the wait.

**Fix.** After the first time that the socket is empty, only a stall of 250 ms between two reads renews it.

**Test.** `a_long_batch_that_is_read_without_a_stall_puts_off_no_close`.

**Cost.** Reading that trickles can keep a window shut with no such stall. If the news of its opening is then lost, [the path outlasts the wait](a-dead-path-outlasts-a-hang-up.md).
