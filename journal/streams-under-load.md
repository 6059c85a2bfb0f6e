# Streams under load

## The problem

Stock clients showed two faults of the first design. A stream's window ignored its path, so 58 to 87 of 100 downloads on 100 Mbit/s were lost. And memory went by frames and by stream, so short messages or slow readers filled a gateway or a host.

## What a caller may have open

Only the last was built. The others were weighed on paper.

| option | against |
|---|---|
| Size a window from `link_gbit`. | It is often left at its default, and says nothing of the other end or of other callers. |
| Each stream shrinks its own segments after a timeout. | A pull would need a new field. A thousand streams at their least still queue, and timeouts are what starts an overload. |
| **One window for each host, service and direction, steered by its calls' times** | A lock for each large call. |

- The window grows while a call takes under twice the quickest plus 10 ms, and shrinks beyond that or when one fails. It never goes under two segments, so a slow link stays full. In the unit test, 1,000 streams keep links of 0.1 to 10 Gbit/s over 95% busy, and a call takes under 20 ms at 1 Gbit/s and above.
- A call's timeout includes four times the window's mean, so a slow link does not have segments sent twice.
- Streams wait in the order of self-clocked fair queueing. First come, first served would have a message of 5 KB wait for a whole round of segments, which is 20 s for 1,000 downloads on 100 Mbit/s.
- A pull in the window must not wait at the host, or idle streams would fill it. So only a pull for a segment that the host has offered takes a place, and a stream whose reader has no room does not pull at all.
- **A wrong guess.** At first a stream also did not pull while under a quarter of its room was free, to avoid short segments. That left 8 KiB unused, and broke the promise of 64 KiB unread.

**Life.** A stream that has heard nothing for a second makes an empty call of the top rank. The first plan was to count any stream's answer from that host. But the host must hear of each stream too, and an empty call tells both sides. Hosts of 0.2.0 already answer it, so the wire is unchanged.

**Left open.** A pull that waits for a quiet stream is outside the window, so one message to very many watchers at once still comes as a burst. That ends no stream. Callers do not share a window, and each keeps its two segments.

## Short frames

| option | |
|---|---|
| Read frames at once into a buffer, and open the window as that drains. | It works in the forwarder, which has h2. hyper opens the window for whatever is read, so at the gateway the client would only send more. |
| A smaller window. | It slows every upload, and a window of 64 KiB still holds 7,000 frames. |
| **Join frames on their way from the socket to HTTP/2.** | The same code serves both. It costs copies. |

A stream's first eight short frames pass at once. Further ones are kept until they make 4 KiB, or until their reader finds nothing, so a reader that keeps up is never delayed.

## Downloads at a gateway

To take nothing while the memory is full would let slow readers stop quick ones. So a download may always have 8 KiB on its way, and takes more only while all downloads have under an eighth of the limit. What it has not taken stays in its stream's buffer, where it withholds credit.

A status after half a message could have been replaced by a reset, which needs no memory. From what we know of grpc-go, it reports a reset in a message as "unexpected EOF" too, so that was not tried. The gateway holds a message's start.

## Figures

The new build had the `dev` profile, and ran on a machine with three to six runnable threads for each CPU.

With `--buffers-mib 64` and 400 unread uploads, a gateway went from 24 to 165 MiB, at a count of 46. It had once taken 482.

Seconds through a gateway and a host to a Go server, on loopback, in two alternating runs. The forwarder's new connections are part of the new build. The machine's noise is as large as any cost.

| | 0.2.0 | now |
|---|---|---|
| a lone download of 300 MiB | 1.73, 1.79 | 1.69, 1.99 |
| a lone upload of 300 MiB | 1.33, 1.89 | 1.59, 1.43 |
| eight downloads of 100,000 messages of 10 bytes | 1.58, 1.73 | 0.88, 0.84 |
| eight such uploads | 1.84, 2.13 | 1.43, 1.36 |

The same streams passed with 0.2.0 as the host, and as the gateway.

On a shaped link, with empty calls of 500 ms beside the streams. Each row is one run, and no stream was lost.

| streams | link | seconds, and the least possible | empty calls that failed |
|---|---|---|---|
| 1,000 downloads | 1 Gbit/s | 12.9 of 7.9, with the CPUs short | 0 of 311 |
| 16 downloads | 20 Mbit/s | 9.9 of 8.4 | 0 of 303 |
| 40 uploads, which had taken 30 s | 100 Mbit/s, with the default `link_gbit` | 10.1 of 8.4 | 0 of 254 |
| 100 downloads | the same | 8.9 of 7.9 | 11 of 141 |

The refusals of the last row were not traced. An earlier run of the first, on busier CPUs, had 18 of 304 fail.
