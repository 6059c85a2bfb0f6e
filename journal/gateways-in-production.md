# Gateways in production

**Problem.** Tried as a memcached operator would, the gateway could not be adopted. PHP's `session_start()` was a fatal error, since it speaks the binary protocol. Anyone who reached the port could flush. Neither gateway had `/metrics` or `/ready`,
`memcached-tool` hung on `stats items`, and as process 1 a gateway ignored SIGTERM. These choices were made by reasoning, and none was timed. The cost of TLS was not measured.

## The binary protocol

| option | outcome |
|---|---|
| Turn binary requests into text. | Not built. A binary key may hold a space, and each value would be parsed twice. |
| A second pipeline. | Not built. Order, pacing and memory would be written twice. |
| **A second parser, whose requests carry a frame for their reply.** | Chosen. A read is an `mg`, and a counter is an `ma`, so the store needed nothing new. |

A quiet write could have been taken for `noreply`, and tried for a minute. We first held that it has a reply if it fails, and so is like the meta commands' `q`. That lost writes in silence: libmemcached sends quiet writes for its `noreply` option and discards their errors, and 326 of 3,000 were missing after a pause of 0.2 s.
Other clients do read those errors, and take the no-op after them as proof. So a quiet write is now tried for a minute, and also replies `timeout` at the usual time.

memcached closes a connection after a request of the wrong shape. Its header says where it ends, so the gateway skips it. A test gives both 2,000 random requests.
That test first hung, and we suspected the gateway. It was waiting for memcached 1.6.18, which did not answer the no-op after an unknown opcode that had a key, so unknown opcodes are tested apart.

The fuzzer reads each input twice: as raw bytes, and as a list of requests whose lengths agree, which random bytes rarely are.

## Readiness

| `/ready` fails | outcome |
|---|---|
| only in a drain | Chosen for the gRPC gateway, whose services fail one by one. For the memcached one it would pass with a wrong secret, or after a restore. |
| if any shard is silent, or says `busy` | Every gateway would leave its load balancer at once, for a fault that none of them has. |
| **if no shard answers 20 reads in a row** | Chosen. It costs one read a second. |

At first the reads ran only with `--http`. But a gateway that had outlived a restore then failed every read and logged nothing. Running them always sent a starting cluster a hundred calls that nobody needed, and broke a test that counts calls.
Without `--http` they now run only while requests fail.

## Stopping

Both gateways caught SIGTERM only once they had their map or their names. The kernel drops a signal that process 1 does not catch, so one that was waiting for etcd could only be killed. They now catch it first of all.

## A `get` of 100,000 keys

Its line was over the limit of 1 MiB, and got an error about its format. A fixed limit of 32 MiB would let a client have a thread parse that much, only to be told that 10,000 keys are the most. So the limit follows from the number of keys that the timeout allows.

## Errors that name their limit

Those that are the gateway's own now do. `object too large for cache`, `out of memory storing object`, `Too many open connections` and the error for a long key are memcached's words for the same limits, and stay, since clients may match them.

## `stats`

`cmd_set` counted every write. A tool that takes memcached's meaning would show deletes as sets, so it now counts only stores, and the hits and misses of the other writes are counted beside it. A figure that a gateway cannot know, such as `curr_items`, is left out and not made up.
Prometheus's `memcached_exporter` could not be installed here, so it has not been tried.

The binary protocol's fuzzer has run 16,503 inputs in 46 s, and found nothing. Its corpus is only its first input.

**TLS 1.3 lost writes on a healthy cluster.** pymemcache sent 2,000 `noreply` sets and closed, and 1,445 were missing. The gateway had sent session tickets, which a client that only writes never reads, so its `close` reset the connection and dropped what was unsent.
Neither gateway sends tickets now. Connections are long-lived, so resumption gained little.

The meta commands' `q` had the hole of the quiet binary writes, at `67ca83f` too: meta-memcache's `no_reply` skips all that comes before its `MN`, and 316 of 3,000 sets were missing after a pause. It has the same fix.

That fix brought a wrong reply, which an audit under full disks found once in 23,664 answers. On a full shard a later delete passes the waiting writes that it would erase, and they used to share its reply, which `noreply` had hidden. So `ms … q` could get `NF`.
Such a write now ends as superseded: it replies `busy`, since it never ran, and keeps its connection, since nothing is lost.

## The probe as it stands

A gateway asks one shard each second, and `/ready` fails after 20 failures in a row. A dead shard or an overload does not fail it, since other gateways would do no better.
A gateway that no shard answers also logs that. Without `--http` it asks only once requests have failed.

Those probes once waited for each other. After a restore each takes its whole timeout, so with 500 ms the warning came after 11 s, and in one run had not come after 15. They now start 100 ms apart, whatever becomes of the others.
