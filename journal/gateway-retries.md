# Retrying `noreply` writes

pymemcache sends every `set` and `delete` with `noreply`. The gateway gave such a write 40 ms and then only counted its failure, so
[a healthy cluster lost writes](bugs/noreply-writes-are-dropped-in-silence.md) whenever a disk or a core was slow for a moment.

Trying again raises three problems. A write whose answer was lost must not run twice. A late write must not overwrite a later one, which may have come on
another connection, since pymemcache reconnects after every error. And a minute of writes must fit in memory without making other requests late.

All figures here are from three servers and a gateway on one machine of 32 cores, which other work kept at a load of 40 to 75. They compare designs, and say little of a quiet machine.

## Order between connections

| option | outcome |
|---|---|
| Call `write` again after a failure. | Not built. After a `Timeout` that is a second write, so an `incr` could count twice. |
| Keep a session for each connection, and a table of unsettled keys for the gateway. | Designed, and not built. It leaves the usual path alone. But each timeout needs a fencing write before its key is free, those need a bound of their own, and a `gat` can deadlock with a later write of its connection. |
| Have several writers for each shard, chosen by key. | Not built. A flush would have to fence them all, and a pipeline's writes would no longer share requests. |
| **Have one writer for each shard, for all connections.** | Chosen. A shard already drops any request older than its client's last, so the order needs no new mechanism. |

The feared cost was that a write now waits for another connection's request. But a leader already takes its rounds one after another, so the wait mostly moves from the server to the gateway, and requests are fewer.
With a flush of about 10 ms and clients that each wait for one `set`, these were saved in 3 s (one run each):

| connections | 30 shards, `67ca83f` | 30 shards, one writer | 1 shard, `67ca83f` | 1 shard, one writer |
|---|---|---|---|---|
| 1 | 171 | 231 | 234 | 276 |
| 16 | 1,074 | 2,185 | 2,417 | 3,603 |
| 64 | 1,150 | 5,267 | 4,264 | 11,813 |

One gateway can now save at most 128 writes or 256 KiB for each shard in a round trip.

**The cost that was not foreseen** was timeouts in a flood. With 256 connections that each pipeline 32 writes, 0.7 to 1.3% of writes timed out, against 0.1 to 0.2% for `67ca83f`.
A full gate serves the writer with the most time left, but a shared writer always offers its oldest write. So a shared writer that has been refused now sheds its oldest writes itself.
A request in doubt also no longer ends the writes that have up to 12 ms left, and one late write no longer lowers the timeout that the gate judges by. The three were not measured apart.
With them, and one binary switched between the two designs, two runs each gave:

| | saved a second | timeouts |
|---|---|---|
| a session for each connection | 18,400 and 5,500 | 0.4 and 0.3% |
| one writer | 31,800 and 19,600 | 0.6 and 0.5% |

## Bypasses

With one request in flight, [a lone write waited for another connection's flush](bugs/a-write-waits-for-another-connections-request.md) and then for its own. These were weighed by reasoning.

| option | outcome |
|---|---|
| Two requests of one client in flight. | Not built. A shard keeps only a client's last result, so after a failover the first could not be found again. Keeping two changes every snapshot. |
| Four equal writers, each with a changing set of keys. | Not built. A flush needs them all, and one that holds patient writes for a full shard would keep it out for a minute. |
| **One main writer, and three bypasses that each take one brief write.** | Chosen. There is still one queue and one backlog, and the servers need no change. |

A write takes a bypass only if the main writer has nothing waiting, nothing in doubt, and no write to that key or flush in flight. A later write to that key holds the main writer until the bypass is done.
If the bypass timed out, it first sends a request that changes nothing, after which the shard would drop the late one. That fence is sent only when a write waits for it or the shard has saved again, so an outage costs no traffic.
A shared session's writers now live as long as it does, since they know what is in doubt.

At first any small request could be passed. In the audit's flood on crowded CPUs, three runs beside the old build then saved 27 to 60% more with 4 connections, and 18 to 29% less with 256, though the gate had changed too.
We took it that bypasses used the gate's few places for single writes. Nothing now passes at a server whose attempts queue and take a fifth of their timeout.

## At most once

A shard keeps a client's last result until that request expires, which was 3 s of log time. A shared writer's requests live 63 s. That is cheap only because a gateway is now one client, and not one for each connection.

The first version sent a request in doubt again unchanged, as the writer always had. But a shard may refuse that very request for as long as it is full, or for good if it is too heavy, as 128 appends of 1 KB are.
It would then have held up all of the gateway's writes to the shard for a minute. Now the writer sends a shorter request **under the same ID**, down to an empty one. The shard runs only one of them, and the number of replies says which.

## The backlog

In a single queue, the writes left by an outage would make every other write `busy` until they had drained. So writes to other keys pass them, and they fill what room is left in each request.

A full store was the hard case. Its refused sets wait for a minute, and `flush_all` must come after them, so a full store could never have been flushed while any client kept writing.
When a shard says that it is full, deletes and flushes therefore go first, and replace the waiting writes that they would erase.

A `noreply` write holds its place among the connection's replies for under half of a timeout. That keeps a bulk load in its socket while the store keeps up, so a `get` that follows finds no backlog.
Releasing such writes at once when a probe is 10 ms overdue was considered. A slow flush would then have pulled tens of thousands of writes into memory, so the gateway waits until the shard has saved none for 200 ms.

That was not enough. Once its writes had left the queue of replies, a loader had no window, and kept a full request in flight at every shard, with another ahead of any newcomer.
Now a connection may have only 256 writes or 1 MiB under way at shards that are saving, and awaited writes go first in a request. The two were measured together.
This share of a lone client's `set`s was saved beside `noreply` loaders at its gateway, at a load of about 190, in one run each. `67ca83f` dropped what it could not save of the load.

| loaders | before | after | `67ca83f` |
|---|---|---|---|
| 8 of 100 bytes | 36% | 54% | 68% |
| 4 of 100 KB | 37% | 65% | 90% |
| 2 of 1 MB | 41% | 77% | 69% |

When the backlog is full, bounded memory, losing nothing and reading on cannot all hold. The gateway stops reading.

## The result

Stock pymemcache, `set_many` and then `delete_many` of 100,000 keys, with the gateway's defaults. Each fault lasted 5 s, once during the sets and once during the deletes.

| | sets lost by `67ca83f` | sets and deletes lost now | the gateway's peak memory now |
|---|---|---|---|
| no fault | 59,073 | 0 | 31 MiB |
| two servers paused | 100,000 | 0 | 57 MiB |
| one server killed | 62,097 | 0 | 33 MiB |
| all three killed | 100,000 | 0 | 70 MiB |
