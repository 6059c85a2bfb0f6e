# The gateway's speed

**Problem.** Eight clients that each got 300 keys of 400 bytes at a time were served 1,494 gets a second, with a p99 of 26 ms, and 10 of them failed in 2 s.
twemproxy 0.5.0 in front of three memcached served 2,900 to 4,900. The aim was 1.5 times that, with no worse a p99 and no failure.

Every key was a call of its own: 450,000 a second, each with its own record, grant and outcome. They were bursts for the servers, so the
gateway also made large gets take turns, and asked again for what was refused. twemproxy makes one request for each server.

**What we tried.** All on loopback, on a virtual machine of 32 cores, with `oncue up` and Python clients. Each figure is one run of 2 s.
The machine is noisy: twemproxy's p99 in the same minutes went from 2.4 to 7.3 ms.

| | gets a second, 3 shards | p99 | 30 shards | p99 |
|---|---|---|---|---|
| a call for each key | 1,494 | 26 ms | | |
| a call for each shard | 8,390 | 1.4 ms | 7,712; 6,191; 5,690 | 1.9 to 3.2 ms |
| **and 4 threads for the connections, not 2** | 8,466; 8,347; 8,654 | 1.3 to 1.4 ms | 7,674; 8,100 | 1.8 to 2.0 ms |
| 8 of them | | | 7,488 | 2.1 ms |
| 4 of them, and 3 threads for the calls | | | 8,136 | 1.9 ms |
| 4 of them, and `--link-gbit 40` | 9,928 | 1.1 ms | 6,512 | 2.7 ms |

With two connection threads, both were full. Their profile was flat but for the kernel's zeroing of pages for TCP's sends, at 22%. The table of keys in flight
took 5%, reading the responses 9%, and the counts of shared buffers 11%. So we gave them more threads instead of tuning that. With four, 8,400 gets a second are 8.5 Gbit/s, and
the limit is the 10 Gbit link that a host assumes unless told otherwise. This is no fair fight for CPU: the gateway then uses about 4.5 cores, and twemproxy has one thread.

A call for each *server* would make 3 calls of the 30. We did not build it. Ten times the shards cost under a tenth, and a call that spans shards
can be hedged, or sent elsewhere, only if all of them have the same replicas.

**How a batch travels.** The answers are sent as if they were the value of one key. So a replica that is behind, a shard that has moved and a value that takes two
messages all go through the code that single reads use, at the price of one more copy on the server. A response stops at 64 KiB, and the keys that are left go in parallel calls of as many as did fit.
The turns that large gets took are gone, with their flag: the transport now defers a burst by itself.

**Against twemproxy**, with the defaults, in three pairs of runs of 4 s. Nothing failed.

| | gets a second | p99 in ms |
|---|---|---|
| the gateway | 7,797; 7,020; 7,394 | 1.5; 1.6; 1.5 |
| twemproxy | 3,125; 3,603; 3,868 | 7.2; 6.5; 6.3 |

With more clients it stays at what the link carries, and refuses the rest. twemproxy has no deadline, so it queues.

| clients | gets a second | p99 in ms | failed in 2 s | twemproxy's gets | its p99 |
|---|---|---|---|---|---|
| 32 | 9,253 | 5.0 | 0 | 2,950 | 24 |
| 64 | 9,227 | 13 | 0 | | |
| 128 | 10,088; 10,020 | 30; 20 | 4,074; 9 | 2,990 | 70 |
| 256 | 10,248 | 46 | 10,111 | | |

**`memcaslap -T 4 -c 64 -t 2s`**, which sends single keys, one in ten of them a `set`:

| | operations a second | errors |
|---|---|---|
| the gateway before | 70,600 | 397 |
| the gateway | 146,000; 131,800; 117,100; 131,200 | 0; 0; 14; 588 |
| twemproxy | 58,700 to 64,400 | 0 |
| straight to one memcached | 563,000 to 703,000 | 0 |

Each `set` through the gateway waits for two flushes, and holds up its connection meanwhile. The errors came in some runs and not in others, while other work shared the disk.
We did not trace them. The run with 588 followed the overload of 128 clients at once.

**Pipelines**, on one connection, one run each:

| | before | after |
|---|---|---|
| 50,000 `set`s of one key | 836 ms | 546 ms |
| 1,000 pairs of `set` and `get` of one key | 970 ms | 844 ms |
| the same, of different keys | 1,159 ms | 12 ms |
| 20,000 `get`s | 113 ms | 25 ms |
| one `get` of 20,000 keys | `timeout` | 12 ms |
| 64 `get`s of 1 MiB | all failed | 56 failed |

A second run of the new code took 573, 915, 30 and 58 ms, and its large `get` timed out, with the reply 94 ms after the first byte was sent.
The last row fails because the first 32 requests of a pipeline are read at once, and 32 MiB are too much for 40 ms. Beyond those, a connection reads ahead only as many keys
as should bring 4 MiB, going by its recent values.

## A get with no steps

A profile of eight clients' 300-key gets showed half of the connection threads' time in keeping a step for each key: moving it, counting its key's references, and entering it in the table of keys in flight.
None of that is needed while nothing else is in flight on the connection. So `affc7801` made such a `get` one object, which was taken apart into steps only if another request started before it ended.

The connection threads' CPU for one get went from 672 and 616 µs to 464 and 409, in two pairs of runs in turn on a machine that was heavily loaded. The later build also had batches at the caller, which do not run on those threads.
The two threads for calls took 360 to 430 µs a get in both.

It was removed, as a second path through the ordering with no gain shown in gets a second: 5,268, 5,273 and 4,980 against 5,012, 5,494 and 5,438, where twemproxy had 3,965 to 4,340.
Only the second three had batches at the caller, so that comparison is not of this change alone. Two threads at 400 µs a get would also give 5,000, so they may be the limit.

## Less for each key

The second try kept the one path, and made a key's step small. The ordering knows a key by its hash, the key is moved into its call and not cloned, and its answer goes straight to its request. That leaves two counted references for a key, of six.
A response now has all its descriptions before its values, so reading it is no chain of cache misses, and the values are prefetched as the reply is made. The server copies each value once, where it did twice.

In release builds on a loaded machine, the connection threads' CPU for a get went from 516 to 394 µs, and for a pipeline of 100 `get`s from 458 to 352, in one run each. The steps were not timed apart.
On a quiet machine, in three runs in turn and together with a new key table, gets a second went from 5,618, 5,555 and 5,545 to 5,933, 5,924 and 6,128. That is 1.36 times twemproxy's, where the aim is now 2.

No thread is full. Each of the eight clients waits for a chain of five threads, each of which has to be woken, and the transport takes about 300 µs of CPU for a get at the gateway and 550 at the servers.

These are the other loads before this change, in requests or pipelines a second, in one run each at a load of about 15. The servers' data was in tmpfs.

| | the gateway | twemproxy | one memcached |
|---|---|---|---|
| lone `get`s from 8 clients | 12,300 | 32,400 | 137,500 |
| pipelines of 100 `get`s from 8 | 5,100 | 2,000 | 7,800 |
| pipelines of 32 `set`s from 8 | 1,500 | 5,900 | 19,100 |
| `get`s of 500 KB from 2 | 590 | 1,930 | 12,500 |

A lone `get` wakes six threads where twemproxy's wakes four, and its profile is flat. A large value takes a second call, and then the link that the host assumes. Neither gap is mended.
A lone write's client is alike: starting it took 38 to 48 µs, with the waking of a core, and its task ran 52 to 57 µs after the answer. A thread that sent its own call while the cores sleep would save one waking, and connections that ran on the host's cores would save two.

## What the link and the packets cost

These are one run each of `f289b03e`, at a load of about 35, with the servers' data in tmpfs.

| | the gateway: a second; median µs | µs of CPU for connections; its calls; the servers | twemproxy: a second; median µs | its µs; memcached's |
|---|---|---|---|---|
| lone `get`s from one client | 6,899; 111 | 44; 31; 34 | 13,774; 56 | 20; 13 |
| from 8 | 38,777; 171 | 32; 19; 23 | 73,160; 92 | 12; 9 |
| 300 keys from 8 | 7,176; 915 | 234; 182; 265 | 5,346; 1,445 | 187; 200 |
| 500 KB from 2, with the CPU of their 200 `set`s | 1,400; 1,286 | 261; 550; 820 | 5,658; 325 | 150; 105 |

Twice twemproxy's 300-key gets would be over 10 Gbit/s, and its large values are 23, so we suspected the link that a host assumes. That was mostly wrong.
With `--link-gbit 100` on every host the 300-key gets were no quicker, and a large value took 1,035 µs against 1,274. With `--mtu 9000` too it took 956, and the transport's CPU for 300 keys fell by a quarter, again with no more gets.
No function has over 7% of the profile of a lone or a 300-key `get`. The first is mostly the waking of threads. A large value is copied, encrypted, decrypted and copied again, and none of it goes to the client before all of it has come. Nothing was changed.

## Single keys, and the waking of threads

`lab/peers/beside_memcached/beside_proxy.py ONCUE` gives one client to a gateway with three volatile servers, and to twemproxy with three memcached. It counts each side's CPU, and the times that its threads sleep.

A lone `get` made the gateway's threads sleep 5.2 times, and twemproxy's 1.3. Over half of the gateway's profile was the kernel switching and waking them. Its system calls were 7 `recvmmsg`, of which 6 found nothing, 4 waits on an epoll, 2.5 on a futex, 2 rings of an eventfd, 2 sends and 1 read.
Two of the sleeps came with the outcome: the core woke one of tokio's threads, and that woke a second to look for more work. With 64 connections waking is a fifth of the profile and the allocator a tenth, and the rest is flat.

| option | verdict |
|---|---|
| Fewer threads. | With one of each kind a `get` took 20 to 45% less CPU, on a crowded machine. But gets of 300 keys need the threads. |
| Connections as tasks of the host's executor. | Two cores would do the work of six threads, and tokio's budget would no longer bound a connection's turn. Not built. |
| The core polls the connection inside its waker. | The store's client may hold a lock there that the connection needs. |
| **The core polls it at the end of its turn, for up to a third of its time.** | Chosen, for a connection without TLS that has one small request open. The core leaves any further input to the connection's task. |
| The same, for all of its time. | It takes a tenth less CPU with 64 connections, and serves 12% fewer requests. |
| **A page's round of one call is started without a plan.** | Chosen. Like `Client::call`, it then uses its server's usual lane, and keeps no CPU awake. |

These are two runs of 1 s in turn, on a quiet 32-vCPU guest. Each cell has both runs' thousands of requests a second, and then the first run's µs of CPU for a request, in front and behind.

| connections | twemproxy | the gateway before | with the core's reply | and no plan |
|---|---|---|---|---|
| 1 | 6.0, 5.3; 68 + 32 | 2.7, 2.7; 242 + 129 | 2.9, 2.9; 216 + 125 | 3.0, 3.0; 203 + 124 |
| 8 | 25.7, 26.7; 33 + 23 | 14.2, 14.4; 123 + 62 | 16.6, 16.3; 100 + 57 | 16.2, 16.2; 96 + 52 |
| 64 | 51.6, 53.2; 20 + 12 | 75.8, 77.1; 56 + 24 | 73.3, 74.9; 57 + 25 | 72.8, 74.3; 55 + 22 |
| 64, a tenth of them `set`s | 53.1, 50.2; 19 + 12 | 68.5, 74.1; 64 + 66 | 69.6, 74.4; 61 + 65 | 69.5, 76.5; 59 + 62 |

So a lightly loaded gateway gained 12% in rate and a fifth in CPU, and a full one lost 4% of its rate for `get`s. **It still takes three times twemproxy's CPU,** and has its rate only with many connections.
A lone `get` now sleeps 3.4 times. The next to go would be the core that is woken to send. That needs a thread which is no core to drive a lane, and to set a sleeping core's alarm for the call's timer.

## In short

With its defaults on loopback, a gateway served eight clients about 5,900 gets of 300 keys a second, on about four cores. twemproxy, with one thread, served 4,400, but is two to four times as fast for lone `get`s and for values of 500 KB.
