# Pipelines and failures in the gateway

[A later design](gateway-pipelines.md) replaced the phases, the batches and the putting back that are described here.

**Problem.** A memcached client may send many requests before it reads a reply, and expects them to act in order. The
store's calls are independent, and reads go to any replica.

**Options.** These were weighed by reasoning, not measured.

1. One request at a time. Right, but a pipeline of 300 writes waits for 300 flushes in a row.
2. Everything at once. Wrong in three ways: a read can miss the write before it, see the write after it, or go backwards
   when two reads of one key reach different replicas.
3. Track conflicts for each key. The most overlap, but state for each key in flight, and a read that follows a write to
   another key would no longer be ordered after it.
4. Phases. Writes overlap writes, since the store orders them. Reads overlap reads of other keys. Anything else waits for
   all that is in flight.

We chose 4. It is one small type, `Window`, and it covers what clients really pipeline: runs of sets and runs of gets.
A pipeline that alternates reads and writes gains nothing from it.

**A failed shard in a `get` of many keys.** The protocol has no error for one key. Leaving the key out would be a miss,
and the client might then act on a value being absent. So the whole `get` fails.

**Refused keys.** We guessed that the client library's own retries would do. They did not: on three unpinned servers a
`get` of 300 keys of 1,000 bytes is a burst of about a millisecond on each, and one refusal fails the lot. Failed `get`s,
one run each, with each client's requests in one pipeline:

| | 300 keys, one client | 300 keys, eight clients | 1,000 keys | 5,000 keys |
|---|---|---|---|---|
| as first built | 19 of 200 | 484 of 800 | 32 of 50 | 10 of 10 |
| servers let requests wait 20 ms for a core | 0 | 0 | 0 | 0 |
| the gateway asks again for the refused keys | 0 | 78 | 1 | 0 |

The second row gives up the rule that no handler starts over 1 ms late, so it stays a flag (`oncue up --timeout-ms`).
We took the third. Eight clients that never pause do overload those servers, and are told so.

**Held replies.** At first a connection sent its replies only when its input was used up. With the shards down, the
first reply of a pipeline of seven came after 128 ms. Now replies go out before any wait.

**A pipeline's time.** At first each phase had a timeout of its own, though the gateway had read 32 KiB of requests at once.
With the servers frozen, 1,000 pipelined `set`s were eight phases of 128, and the last reply came after 323 ms. We had written that
down as a limit, and the fault tests timed only lone requests. Timing all of them, the black box saw 563 ms. We weighed:

1. One deadline for everything that is read. It keeps the promise, but 32 KiB can hold thousands of phases, so a healthy store
   would refuse most of a long pipeline.
2. Reading one phase at a time. The promise holds in name only: the client waits just as long, with its requests in the socket.
3. Reading a fixed number of phases at a time. A long pipeline then fails on any disk that is too slow for that number.
4. One deadline for what has arrived, but a long pipeline is put back as soon as the store has answered something.

We took 4. The gateway looks at its input with `MSG_PEEK`, so what it puts back has never left the socket. A short pipeline is never
put back, which gives clients a bound that they can check: 32 requests, 50 ms. Two runs each, on a busy machine:

| | before | after |
|---|---|---|
| 1,000 `set`s, servers frozen | 323, 323 ms | 42, 42 ms |
| the black box's longest outcome (`times`, seed 1, one run) | 563 ms | 47 ms |
| 50,000 `set`s to one key, none failed | 918, 988 ms | 909, 1,048 ms |
| 3,000 pairs of `set` and `get`, none failed | 2,370, 3,497 ms | 3,245, 3,428 ms |

The price is more refusals under faults. In that run of the black box, 1,169 of 156,000 requests were `busy`, against 43 before,
when they had waited instead. Each batch also takes up to two more system calls.

**Putting back what had left the socket.** A batch ends only after a request has been answered, and that request ended in the latest read.
So we took all that was left in the buffer to be still in the socket. But the parser returned a `set` before it had dropped the CR and LF
after the value. When a read ended between the two, the CR had left the socket, and the connection panicked after its write had run.
The parser now takes the line end with its request. Its fuzzer could not see this, since the requests were the same either way, so
[the connection has a fuzzer too](fuzzing.md#the-gateways-connection).

**A rejected `set`.** Its value is skipped whenever its length can be read. Otherwise a value that holds `flush_all`
would run as a command because its key was too long.

**The version** starts with that of the dialect spoken, 1.4.39 at first, since clients choose commands by that number.

## Bad requests

Bad requests get the first error line that memcached 1.6 gives. Tests compare the two on those, on 6,000 random commands and on 2,000 binary ones. The errors for a long line, too many keys and a full pool name their limit, and the log names the one on connections. Unlike memcached, the gateway
never takes the value of a rejected `set` for commands. It skips the value if its length is certain. Otherwise it gives the error, even with `noreply`, and closes the connection:
after a line that is overlong or has the wrong number of words, as when the key has a space in it, and after a value that does not end where its length says.
