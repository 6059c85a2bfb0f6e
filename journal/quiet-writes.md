# Writes that nobody waits for

## The problem

`0d5881fc` had nine known ways for `noreply` and quiet writes, and stock clients, to go wrong. Each round of fixes had found corners in the last. Each was tried beside memcached 1.6.18 and twemproxy 0.5.0, to tell the gateway's own from those that any server has.

Two came from the gateway's own inventions:

- It told a quiet meta write `timeout` while still retrying it. That reply [reset clients that had closed](bugs/a-late-reply-resets-a-closed-client.md), so replies were withheld, with limits of time and memory past which writes were lost.
- It counted a flush's delay from a guess at its arrival, but the writes behind it from when they were read. So [values escaped the flush](bugs/a-value-escapes-a-waiting-delayed-flush.md).

## The options

| option | outcome |
|---|---|
| No retries. | A prototype lost 60,000 of 60,000 `noreply` sets in a pause of 5 s. The gateway with retries, memcached and twemproxy lost none. |
| Refuse a `noreply` flush in a durable cache, and so judge none. | A prototype deleted 777 lines and added 96. But pymemcache's plain `flush_all()` would do nothing, unnoticed. |
| **Keep the retries and the judging, and drop the two inventions.** | Chosen. |

## What was built

**A quiet meta write waits in silence,** as a binary one does. A fence waits for it, and the gateway hangs up if that takes over a timeout. So does a result that comes too late to be told, such as `NS`. All the withholding went, with its limits.

Silence means success to such a client, and memcached lets it end a batch with any request that is sure to be answered. So the next such request for a key replies `timeout` while a quiet write is unsaved, where the write itself used to.
The prototype did that behind a `noreply` write too, which would have let a dead shard fail a live one's `mg`. The queue now keeps the two kinds apart.

**A delay counts from when its flush is read.** A flush that then waits in the gateway is judged as before, from when it was due.

Less was left idle than had been hoped. A flush with no delay must still erase nothing that was saved while it lay in its socket. That needs the stamps, both lists of authors, the pulse and the count of segments, so they stay. So does the moving of a delayed flush that falls due while it waits.
Nothing changed on the wire or in the log, so either release's gateways work with either's servers.

## What no server can avoid

Each page has two histories that look the same to a server, and what the peers did. A model that wrote none of the arguments checked all seven, and found that they hold for the histories that they give. [The promises](../docs/promises.md#the-gateway) state the contract once.

| family | pages |
|---|---|
| An unconfirmed write is late. | [a flush](bugs/a-late-flush-can-pass-for-a-prompt-one.md), [a touch](bugs/a-saved-value-expires-under-its-waiting-touch.md), [a time to live](bugs/a-write-without-room-restarts-its-time-to-live.md) |
| An unconfirmed write is lost. | [behind a reply](bugs/a-late-reply-resets-a-closed-client.md), [after a hang-up](bugs/quiet-tls-writes-after-a-hang-up-are-lost.md), [on a dead path](bugs/a-dead-path-outlasts-a-hang-up.md) |
| A client hides a closed connection. | [three calls](bugs/some-clients-hide-failures.md#calls-that-hide-a-closed-connection) |
