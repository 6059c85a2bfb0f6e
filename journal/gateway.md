# Pipelines and failures in the gateway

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

**A rejected `set`.** Its value is skipped whenever its length can be read. Otherwise a value that holds `flush_all`
would run as a command because its key was too long.

**The version** starts with 1.4.39, the dialect spoken, since clients choose commands by that number.
