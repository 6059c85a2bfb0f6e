# A page from any language

## The problem

A trial built a feed in Rust, Python and Go. Only Rust had pages. A builder in another language could call through the gRPC gateway, but still paid for a gRPC call for each of a page's 300, and took 1.0 to 1.2 times the CPU of plain gRPC. It also needed a second gateway for the store.

## Choices

| question | options | chosen, and why |
|---|---|---|
| where pages come from | a library for each language; one method of the gateway | The method. A stock gRPC library is all that a language needs. |
| how the gateway makes the page | `oncue_tonic::page` round a future for each call; one `Page` that it holds | It holds the `Page`, since the store's reads must join it. The other was not built. |
| who drives the page | the response's body; a task of its own | A task. A body is polled only while its client reads, so answers would lie in the page uncharged, and a frozen client's writes would never be counted as ended. |
| how outcomes are gathered | `Page::until`, which wakes the task once; taking each as it comes | Each as it comes. While `until` waits, 1,024 answers of 4 MiB could arrive with nothing charged. It costs the gateway wakes, which were not measured apart. |
| a miss | a field `found`; the code `NOT_FOUND` | The code. A client that tests only `found` takes a failure for a miss. One that tests only for `OK` takes a miss for a failure, which is harmless. |
| decoding | prost on the whole page; entry by entry | Entry by entry, after counting. 4 MiB of empty calls is two million structs, and one bad string would fail every entry. |
| a page that does not fit its connection's limits | refusing the entries beyond; refusing it whole | Whole, since a page with holes is the worse loss. |
| whether it is on | always; with `--pages` | With the flag. The first version was always on. But a proxy that denies methods by path sees only the page's, so an upgrade would have opened a way round it, as [a bug](bugs/grpc-method-is-reached-by-another-name.md) once did. |
| seeing a write made through a memcached gateway | a token; a linearizable read | The read. memcached's protocol has no place for a token. |

Entries end a little before the stream's deadline. A stock client stops listening at that deadline, so one slow call would otherwise cost it every outcome that had been gathered.

A `Page` can be given up only as a whole. A write that its client has given up must go on counting against that client, so such a page's reads are cancelled only once its writes have ended.

## First figures

These are from `examples/feed/run.py` in the dev profile, **on 32 cores with a load average of 50 to 230**, so they settle only the large differences. Each figure is one turn.

| builder | median feed in ms, with pages | with plain gRPC | ms of CPU a feed, with pages | with plain gRPC |
|---|---|---|---|---|
| Python, 10 feeds a second | 20, 32 | 213, 161 | 39, 33 | 109, 110 |
| Go, 20 a second, with the settings of the next table | 181, 15, 63, 42 | 31, 50, 45, 35 | 34, 34, 53, 44 | 38, 50, 45, 41 |

The builder's own CPU fell from 84 ms to 5 in Python, and from 24 to 30 ms to 4 to 7 in Go. In Go the gateway, the forwarding host and the store's three servers take back about all of that.

With rankings of 20 ms and a second for each feed, 12 feeds a second were at least twice the rankers' capacity. Of 144 feeds, 29 and 19 were then whole with pages, and 7 and 4 with plain gRPC. Of 60 at 5 a second, 29 and 25 were whole, against 38 and 18.

## What forwarding costs

[Forwarding](forwarding.md) took about 0.5 ms of CPU a call, and had not been profiled. These are of the forwarding host in the feed example, at 20 feeds a second, in the dev profile, **on 32 cores with a load average of 120 to 230**. Each row is one run of 5 to 8 s, and the rows are from different minutes.

| slots of each ranker | the core's thread: µs and wakes for a call | tokio's two threads: the same |
|---|---|---|
| 4, under `perf` | 330, 4.9 | 190, 3.8 |
| 4 | 150, 2.5 | 130, 3.0 |
| 16, so that no call is deferred for a slot | 290, 2.2 | 220, 2.5 |
| 4, with a `core_wait_max` of 100 ms | 180, 1.8 | 220, 2.6 |

The profile is flat. The largest entry is the kernel's switch between threads, and no function of oncue's has 1% of the samples. A call wakes threads four to nine times, since its handler runs on the core and its connection on tokio's threads, and each wake takes 40 to 130 µs on a busy machine. The suspect was a lane that looks at a deferred request every 20 µs. It is not the main cost: the run without deferrals was no cheaper.

So the gain lies in fewer wakes. Running the connections on the host's own cores would save about half of them. That was not tried.

## Not done

Writes to the store, a deadline for each entry, compressed pages, and a check of the store in the gateway's `/ready`.
