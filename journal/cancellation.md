# Cancellation

**The problem.** A call was dropped after 30 ms, and its handler had fifty steps of 10 ms. On HTTP/2 two steps ran, and on oncue all fifty, also past the deadline.
The `Cancel` frame existed, but took only a request that had not started out of its queue.

## Telling a handler

Any handler must be able to ask, even one that never waits, and a call that is not cancelled must pay nothing. Only the last of these was built, and none was timed.

| option | what every call would pay |
|---|---|
| a token for each request | an allocation, and a count of references that two cores write |
| asking the lane's server, which knows its orphans | a reference to the host; and whoever asks takes the lane's lock |
| a set of cancelled requests | a removal at each end, since a handler's end does not know whether it is in there |
| **a table of the process, with each cancelled request's number at that number modulo 65,536** | one addition, and eight bytes of its context |

The table is never cleared, and holds whole numbers, so it has no false positives but for a chance of 2⁻⁶⁴ for each pair of requests. A later cancellation may displace an earlier one, which then shows again at its deadline.

A handler that waits must also be woken. It leaves its waker in one of 1,024 stripes at its first wait, and takes it out at its end. Those are two locks that are hardly ever contended, beside the task and the queue that it has already. A linked write leaves none.

## What the first design had missed

- **A brief read has no record,** so neither `Cancel` nor a timer found one that turned out to wait. That is the usual shape of a cache's miss. Searching the open reads at each `Floor` would have cost every send. It now gets a record when it first waits.
- **The store's handlers wake each other.** The engine gives one handler the answers of up to 16 more. A barrier is a read, so dropping it with those unread would have ended 16 saved writes as unknown. They are now passed on by a destructor.
- **One `Floor` can give up more than 4,096 requests,** which was all that a lane would report at once.
- **tonic's handlers were dropped at their deadlines, writes too,** by a tokio timer for each. That could leave a write half done. The timer is gone.
- **An attached service's future is in another process.** The host's stand-in is woken and not dropped, and says one word on the line. The future is dropped in a turn, since a destructor is the service's own code.
- **The gRPC gateway kept every call open when its client reset the stream,** to bound the work that one connection can start. It now does so only for writes, and for methods that it has no descriptors of.

A service on the C library cannot yet ask.
