# Some clients hide failures

**Mended for libmemcached's `get` and python-binary-memcached's `get_multi`. [Three calls hide a closed connection](#calls-that-hide-a-closed-connection), which no server can mend, so that is [a stated limit](../../docs/promises.md#the-gateway).**

**How it showed.** PHP's `get` of a dead shard's key gave `RES_NOTFOUND`, and its `setMulti` returned true. After a failed `get_multi`, python-binary-memcached's next `incr` returned 0, and its `flush_all` returned true.

**Who found it.** An independent model, which tried five stock clients against each kind of failure. None gave another key's value.

**Cause.** PHP's client misreads a well-formed error. The other turns any closed connection into a value, as it does when memcached restarts, and [a failed quiet read closes its connection](a-failed-quiet-read-gives-other-keys-values.md).

**Fix, in part.** python-binary-memcached ends its batch with a `getk`, where the others send a no-op, and gives every request an opaque of 0. Such a batch now has one error, as the reply to that `getk`, and its connection stays open.
The client raises, and its next `incr` counts. If the rest of the batch has not come when the error is ready, the connection ends as before. Clients that name their requests still get each key's own error.

**What else was tried.** A scripted server gave each client these failures:

| the failure | PHP's `get` | python-binary-memcached's `incr` | Dalli 3.0.6's `multi` |
|---|---|---|---|
| Any of five lines of text, with or without a close or a reset | not found | | |
| Any of seven binary statuses, or a wrong magic byte | not found | raises | silent |
| The same, and a close | not found | raises, and the next gives 0 | silent |
| A close or a reset, with no reply | a connection failure | 0 | silent |

So nothing makes Dalli's `multi` raise, and no end of a connection makes python-binary-memcached do so. PHP notices only an end with no reply, which is the one failure that the latter hides.

**Tests.** `a_failed_batch_that_ends_with_a_read_has_one_error_and_keeps_its_connection` and `any_other_failed_batch_has_its_error_and_then_the_end`.
A batch that ends with a no-op has its error and then the end: were the no-op left unanswered, clients that read on to it would hang.

**Cost.** The error of such a batch waits for its other keys.

## pylibmc, and its library

**How it showed.** With all servers paused, pylibmc 1.6.3's `gets` of a saved key gave `(None, None)`. Its `get` raised there, but gave `None` for saved keys 43 times in a run with stops and outages.

**Who found it.** A model that tested stock clients on real processes.

**Cause.** libmemcached 1.1.4, which PHP's client uses too, reports a fetch that has found nothing as not found, unless its connection failed. `get` raised only just after a hit, as it was in the first trial.
The gateway sent no miss: in a rerun under `strace`, each of 12 `None`s followed `busy` or `timeout`, and a proxy showed the same. A scripted server and a real memcached gave these, in both protocols:

| the failure | `get`, `gets` | `get_multi` |
|---|---|---|
| Any of five lines or seven statuses, alone or with a close or a reset | a miss, but for one `get` that met the reset | empty |
| A close, a reset or silence, with no reply or half a line | raises | empty |
| memcached is paused, stopped or killed | raises | empty, but in binary it raised once memcached had gone |

**Fix, in part.** In the binary protocol libmemcached reads with `getk` or `getkq`, and counts its requests in the first two bytes of the opaque. Such a read now gets the connection's end in place of its error.
In an outage, pylibmc's `get` and `gets` then raised, and PHP's `get` and `getMulti` reported a connection failure.

A count that has wrapped to 0 passes for python-binary-memcached's, so one binary read in 65,536 still had its error. The gateway now remembers a connection's last opaque, and `a_failed_binary_read_of_libmemcached_is_no_miss_when_its_count_wraps` passes.
That left a connection's first request. A lone `getk` with an opaque of 0 is the same bytes from either client, and one notices only a close, which the other hides.

But libmemcached passes over any error that bears the opcode of a quiet `set`, and reads on, while python-binary-memcached goes by the status alone. So that one error now bears that opcode. Against a scripted server, pylibmc's `get` and `gets` and PHP's `get` then failed at their own timeout of 5 s, and the other client raised at once and went on. After a `getkq` the connection's end follows, so nobody waits. `a_first_read_with_an_opaque_of_0_has_an_error_that_libmemcached_passes_over` tests it. A client that checks opcodes sees a broken reply in place of the error.

**Fix, for text.** libmemcached sends `get k` or `gets k` as any client does, but nothing behind it. So in a durable cache [such a read gets the end too](../failed-reads.md), whoever sent it.

**Tests.** `only_a_failed_read_of_libmemcached_has_the_end_in_place_of_its_error` and `a_failed_text_read_has_no_reply_that_libmemcached_takes_for_a_miss`.

**Cost.** A binary failure comes 5 ms later, and does not say whether it was `busy` or `timeout`. libmemcached already dropped its connection at each error, and still connects again at once. Another client with such opaques loses its connection too.

## Calls that hide a closed connection

These are pylibmc 1.6.3's `get_multi`, Dalli 3.0.6's `multi`, and any first request of python-binary-memcached 0.31.1 after a close. Their callers get the same result in two histories:

1. The server answers, and the keys are absent, or for `multi` the writes are saved.
2. The server is killed before it reads the request. The keys exist, and the writes are not saved.

In the second the server sends nothing, and its kernel ends the connection. So nothing that a server could be made to say changes that result. The tables above show that a live server has no better signal for the first two calls. python-binary-memcached does raise for an error, and is given one wherever a request has a reply.

**The peer.** With memcached 1.6.18 killed, all three hid the failure in 3 of 3 runs, as they did with the gateway. pylibmc 1.8.0's `get_multi` raises at a close. PHP's `setMulti`, which once returned true for a failed write, did not do so again in a later trial.

**Test.** `a_client_that_stops_reading_at_a_quiet_reads_error_finds_the_end_and_no_other_keys_reply`.

**What a client can do.** Use pylibmc 1.8.0, and single calls in Dalli where the outcome matters.
