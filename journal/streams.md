# Streams

## The problem

Nothing streamed, so a gRPC service with one watch or upload could not move. Streams had to be ordered, bounded for a slow reader, paced by grants and harmless to unary calls, in four interfaces.

## What carries them

Only the last was built. The others were weighed on paper.

| option | for | against |
|---|---|---|
| new frames on the wire | one datagram for each message, and no call while idle | A new version of the wire, and a second kind of state in recovery, grants, admission and the attached services' shared memory. |
| the host calls its caller back | No call waits, so a loss is noticed within a millisecond. | Every caller must be callable. A NAT prevents that, and with credentials each server would need rights to its clients. |
| a call for each message | simple | A round trip for each message, or a record for each of thousands. |
| **numbered pushes and pulls, on ordinary calls** | Grants, encryption, congestion control and attached services need no change. | A pull has to wait at the host, and an idle stream makes calls. |

Both directions are one byte stream, cut into numbered segments of up to 256 KiB. A segment is cut only when it is pulled, or can be pushed, so it has all that is ready then and batching needs no timer.

**Why pulls are numbered.** "Give me what is next" loses data, since the transport keeps no answer of a brief read and runs it again if the answer is lost. A number always stands for the same bytes, so all three methods can be reads, and any call may be repeated.

**Credit is in bytes**, and each segment costs 256 more. Credit in segments would let four messages of one byte fill a window. A reader's room starts at 32 KiB, and grows fourfold to 2 MiB while large segments find it empty. Growth is paid from one budget of the process, so the bound is strict and a stream that gets none is only slower. Credit that was given cannot be taken back, so a stream that was once busy keeps its share until it ends.

## Opening

The first plan opened a stream with a write. A write that is sent to a dead host cannot move, and a replayed or lost open needs a record of used identifiers. So opening only reserves a place, and returns 128 random bits. The handler starts with the first call that shows them. An open can then go to any replica any number of times, even for a method that writes, and a restarted host knows no token. It costs a round trip before the handler starts.

A call does not say which replica answered it, so the caller asks them one by one. A host is not told a call's address either, so the bound for each peer goes by a number that the caller draws. That guards against bugs, as the other bounds do.

## A handler that declines

At first a stream stayed at the replica that had given it a place. With two replicas, one of whose handlers declined, 19 of 40 streams failed, where every call would have gone to the other.

| option | |
|---|---|
| Send nothing until the handler has accepted. | It costs a round trip, and a handler usually reads the request before it declines. |
| Keep all that was sent, until the first answer. | An upload's first answer comes at its end. |
| **Keep the segments that fit a new stream's credit, for up to 5 s.** | The next host can take them as they are, under the same numbers. A large upload that is declined still ends as `Busy`. |

Answers that come from a former host are dropped by their token, since their receipts would free segments that the new one lacks.

A place used to last until the caller's closing call, which the next stream's opening could overtake. With a limit of one, 2 of 200 streams in a row were refused. A place now ends as the stream's end is sent.

## Waiting pulls

- The transport learns how long a method may be silent, and probes only after that, or after a third of the call's time. With a fixed wait of a second, one idle stream would make each loss on a busy one cost a third of a second. So pulls have a method of their own, and each waits twice as long as its stream has been quiet, from 16 ms to 1 s.
- The three methods take no slot. A pull would hold one for a second and ruin the measured times. To give each stream a slot for its life would let eight watches stop a server's unary calls.
- Calls have their opener's rank, and the top rank only after one has failed. With the top rank throughout, a bulk stream would have pages shed in its place. In one run of the test that overloads a service, 66 of 4,600 pushes and pulls were refused once, and the stream went on.
- Handlers run on tokio. On the host's cores they would need a task with no request, which an attached service cannot have, and a tight loop would hold a core.

## A full path, and memory

[A page of its own](streams-under-load.md) has the window that a caller's streams share, and how frames and downloads are bounded.

## gRPC

- tonic takes a request stream's `CANCELLED` for its end, so a handler would save half an upload. It gets `ABORTED`.
- The gateway reads no more of a connection until its calls have taken their frames, so one slow upload would have stopped them all. A stream leaves that rule, and is charged for each frame as it passes the intake.
- The forwarder gives streams connections of their own. The unary one has a window of 8 MiB for each call, and a server may limit its calls.
- **A mistake.** With no descriptors, a channel first asked the host about every request that was not whole after 100 ms, also in the middle of its first message. Slow unary uploads then took memory that nothing charged for, and an existing test of the gateway's memory failed in 4 runs of 10. It now finishes a message that has begun, and a question is charged for.

## Figures

`interop/src/bin/streams.rs` runs one stream between two processes of four CPUs each, on loopback of a quiet virtual machine. Each cell has two runs of a second. Both transports have their defaults, so oncue encrypts and HTTP/2 does not.

| | tonic on HTTP/2 | tonic on oncue | oncue's own API |
|---|---|---|---|
| download of 100 B: million messages a second | 5.5, 6.4 | 7.3, 7.5 | 2.9, 3.0 |
| upload of 100 B | 1.9, 1.7 | 2.8, 3.0 | 2.9, 2.7 |
| download of 1 MiB: MB/s | 954, 894 | 946, 872 | 983, 960 |
| upload of 1 MiB | 1,088, 1,051 | 828, 839 | 825, 875 |
| CPUs of both processes in those | 2.0 to 2.4 | 3.0 to 4.0 | 3.0 to 3.6 |
| round trip in a stream: median, µs | 164, 161 | 276, 281 | 199, 256 |
| a new stream's first answer | 446, 379 | 1,098, 944 | 585, 621 |
| a unary call | 224, 216 | 348, 305 | 138, 160 |
| the same, beside a download of 1 MiB messages | 1,929, 1,473 | 373, 342 | 236, 297 |
| its 99th percentile there | 4,002, 3,506 | 739, 672 | 647, 770 |

So a stream moves about as many bytes as HTTP/2's, for half as much CPU again, and delays a unary call far less. It is slower to open, and to make a round trip. The own API takes a lock for each message, where tonic writes 32 KiB at once, which is the likely reason for its lower rate of small ones. Those gaps are open.

**Idle streams were the widest gap.** On HTTP/2, 5,000 cost nothing. Here they took 1.0 and 1.4 CPUs in the two processes together, since their calls came evenly and the cores never slept for long. Long waits now end together on a tick of 16 ms, and they took 0.5 to 0.6 in five runs. Those are single runs on a loaded machine. A profile of what is left shows mostly wake-ups, and the transport's timers for calls that last. A unary call's median beside them was unchanged, and its 99th percentile went from about 0.4 to 0.9 ms.

A call through a gateway that has no descriptors now takes about 3 KiB more: 4,000 open ones took 33 MiB, against 22. It is charged as before. A charge for the difference failed a test of the tables, and was taken out.

## Not done

One pull for all of a caller's idle streams at a host, which would make their cost independent of their number. A push that also pulls, which would halve the calls of a conversation. Starting a read's handler at its open. Draining an attached service's streams, and streams in C.
