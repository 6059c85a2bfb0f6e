# A caller's figures, and spans

**The problem.** No line of a middle tier's `/metrics` named a service that it called. A `traceparent` in gRPC's metadata reached no nested call, oncue's own trace reached no gRPC middleware,
and spans took glue code in every program. None of the cures may add an allocation, a shared cache line or a reading of the clock to an ordinary call. Only the chosen options were built, and none was timed.

## Where calls are counted

| option | |
|---|---|
| in the futures, where the program sees the outcome | A single call would read the clock once more, and a call with a sink has no future. |
| in atomics for each method | Every core would write the same lines. |
| **in the lane, under its lock** | It has the time already. A call pays one lookup in a small table, and three additions. |

Calls that never reach a lane, and errors that only gRPC's bytes show, are counted on their threads. That is why `response` includes errors: moving a call from one counter to another later would make the first go down, which Prometheus takes for a restart.
A call that another core ends for a stalled lane is counted as that lane ends it, which may be as a late response.

A call carries only hashes, so the names are in a table of the process. Each thread remembers what it has entered there. A gateway's clients choose their paths, so only a name from the program's code or its schema gets a row.

## Spans

| option | |
|---|---|
| `tracing`'s spans, with `tracing-opentelemetry` | Whether such a span is enabled does not depend on the sampler, so every call would make one. Its ID on the wire would need OpenTelemetry's types anyway. |
| a feature of `oncue` | Each hook would need a `cfg`, and turning it on would rebuild all that depends on the crate. |
| **a small trait in `oncue`, and OpenTelemetry behind a feature of `oncue-operate`** | A program on another release of OpenTelemetry can write the eighty lines itself. |

A sampled round gets another sink in front of its own, which ends the spans. So neither the lanes nor the page's record know of them. Without a tracer a page pays one load, and with one also a look at the thread's current span.

oncue starts no trace. To ask the sampler for each page would build a span for each. A current span that is not sampled is not sent either, since that is 28 bytes on every call.
