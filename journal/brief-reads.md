# Brief reads

## The problem

A call of `steady` cost a server 20 µs of transport, against bare UDP's 11.7, and the profile was flat. A cache read of 2 µs had a record, a timer,
an account, a claim and a queue slot, each made and then undone. Its record was undone by the caller's *next* datagram, milliseconds later, when
all of it had left the cache. Nine calls in ten are such reads.

## What we built

The lane's server hands such a read straight back to the core that is reading, which runs it and sends the answer. While it is open it has
one slot in a slab that stays in the cache. Afterwards it has nothing. Whatever does not go that simply gets its record late, and takes the usual path.

| question | options | chosen |
|---|---|---|
| What if the answer is lost? | A first trial let the caller's probe run the read again under the same number. Then a late datagram of one run can land in the buffer of another's, so it kept every answer of over one datagram, a fifth of `steady`'s. | The watermark passes the attempt at once. A probe is told *forgotten*, and the caller makes a new attempt. It costs a round trip more after a loss, and any answer within its first grant needs no record. |
| A path that keeps losing | An answer of 35 datagrams would never come whole. | After one loss, that session's answers are kept for 50 ms. It was a second at first. But on a noisy host one call in fifty draws a probe that only crosses its answer, and that kept a good part of 2,000 sessions on the slow path, at about 0.5 µs a call. Such probes are now ignored too. |
| A read that is only slow | Told *forgotten*, its caller would start it again at each probe and never take an answer. | The open slots are searched when a probe comes, which is rare, and it draws a pong. |
| Which methods? | Declared by the user; or by mean cost alone, as in the trial, where a method that had never run counted as brief. | Learned: a mean of up to 30 µs, and 16 calls in a row that neither waited nor took long. One slow call or wait ends it. |
| Shares | The trial charged nobody. | Each read is charged to the core's fair queue with its part of the send. Once anything has waited 250 µs, a service with no savings is queued, where admission sees it. |
| How much does a core hold? | The trial took a whole read of the socket, so a stall held all of it. | One caller's reads, up to 100 µs. The rest stay in the lane, for whichever core takes it over. That costs one more uncontended lock. |
| Async handlers | A task for each costs two allocations and three shared counters. | The future is polled once with no waker, and gets a task only if it waits. |

## What it gains

`steady` at 1,200 on a slice of five cores, on a busy Intel guest, in µs of transport a call. The second row also has the lean wire.

| | transport | handlers |
|---|---|---|
| before | 19.8 | 8.9 |
| brief reads | 15.6, 15.8 | 8.4, 8.5 |

On a full slice, three runs in turn, as percent of the cores in handlers and transport. Bare UDP used 40, 38 and 38.

| | before | brief reads, and the lean wire |
|---|---|---|
| `steady` at 1,200 | 18 + 59, 17 + 51, 18 + 53 | 18 + 48, 18 + 50, 17 + 44 |
| at 1,700: within 2 ms, with the generator nearly full | 76.1, 91.5, 87.8% | 90.8, 88.2, 98.9% |
| `peak` at 1,200, each core losing a tenth of its time: within 2 ms | 92.2, 97.8, 94.5% | 98.1, 97.4, 98.5% |

At first a batch's reads ran before its grants were sent, which kept a ranking call waiting for up to 100 µs more. Grants now go first. We did not time that by itself.

The simulator's costs are unchanged, so there it saves only one step of 0.4 µs.

## The rules as they stand

| | |
|---|---|
| Which methods | Reads of a linked service that take up to 30 µs with their send, and whose last 16 calls each ended in one turn of under 500 µs. An async handler qualifies if it does not wait. |
| Which requests | Those that come whole in one datagram, while under 250 µs of such reads wait on their lane. |
| Shares | Each is charged to its service. Once anything has waited 250 µs for the core, a service that is over its share is queued like the rest. |
| Runs | Other reads of a method that ends in one turn, linked or attached, are queued in *runs* of up to 150 µs, which any core may take. A page's answers then wait for each other, and share a send. |
| Loss | A read whose answer is lost runs again. An answer that must wait for the link or for a grant is kept, as any other is. |
