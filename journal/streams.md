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

## Waiting pulls

- The transport learns how long a method may be silent, and probes only after that, or after a third of the call's time. With a fixed wait of a second, one idle stream would make each loss on a busy one cost a third of a second. So pulls have a method of their own, and each waits twice as long as its stream has been quiet, from 16 ms to 1 s.
- The three methods take no slot. A pull would hold one for a second and ruin the measured times. To give each stream a slot for its life would let eight watches stop a server's unary calls.
- Calls have their opener's rank, and the top rank only after one has failed. With the top rank throughout, a bulk stream would have pages shed in its place. In one run of the test that overloads a service, 66 of 4,600 pushes and pulls were refused once, and the stream went on.
- Handlers run on tokio. On the host's cores they would need a task with no request, which an attached service cannot have, and a tight loop would hold a core.

## gRPC

- tonic takes a request stream's `CANCELLED` for its end, so a handler would save half an upload. It gets `ABORTED`.
- The gateway reads no more of a connection until its calls have taken their frames, so one slow upload would have stopped them all. A stream leaves that rule, and is charged for each frame as it passes the intake.
- The forwarder gives streams connections of their own. The unary one has a window of 8 MiB for each call, and a server may limit its calls.
- **A mistake.** With no descriptors, a channel first asked the host about every request that was not whole after 100 ms, also in the middle of its first message. Slow unary uploads then took memory that nothing charged for, and an existing test of the gateway's memory failed in 4 runs of 10. It now finishes a message that has begun, and a question is charged for.

## Figures

FIGURES

## Not done

One pull for all of a caller's idle streams at a host, which would make their cost independent of their number. A push that also pulls, which would halve the calls of a conversation. Starting a read's handler at its open. Draining an attached service's streams, and streams in C.
