# One connection's large reads failed the small ones of others

**How it showed.** Beside one connection that repeats a pipeline of 31 reads of 1 MB, 38% of another's lone `get`s were `busy` or timed out, and none at another gateway.

**Who found it.** The review of `98c567c`.

**Cause.** The transport holds calls in one line until the link has room for their responses, and expects each to be like its method's last ones. All reads were one method, so a small read
waited behind 25 ms of large ones, and was itself taken to be large. A connection's limit on bytes could not help, since nobody knew a value's size before it came.

**Fix.** A batch's response has at most 64 KiB of values, and gives only the sizes of the others. They are fetched by a method of their own, `get-large`. All such further calls, of all a gateway's connections,
wait in the client until fewer than 3 ms of responses are awaited. A call that gets no answer gives up its room after 10 ms, so a dead shard holds none for long.

**Test.** `one_connections_large_reads_fail_no_small_read_of_another`, `a_small_batch_does_not_wait_for_a_siblings_large_values`.

**Cost.** A value over 64 KiB takes one more round trip. That time was not measured. Since only 3 ms are awaited at once, large values cannot fill a link whose calls take longer than that. Gateways need servers that have the new method.
