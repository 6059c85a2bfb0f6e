# Running a write at most once

## The problem

A write may run once, whatever is lost, repeated or delayed, and whichever side restarts. `Busy` has to
mean that it never runs. A server has thousands of callers, cannot remember them for ever, and has no
datagram to spare for acknowledgements.

## Options

- *A table of request IDs with a time limit.* A copy that comes after the limit runs again.
- *An incarnation for each host.* It covers a restart, but not a server that forgets an idle caller. That
  needs a second mechanism.
- *An incarnation for each session, at both ends.* Chosen. To forget a caller is to restart, as far as
  that caller can tell, so one rule covers both. The caller's incarnation is also the fresh nonce that
  proves an answer is not old, and each end's is part of [its nonces](encryption.md). It costs 32 bytes in every
  datagram, about 3% of the link at peak.

Within a session, a floor on each send frees old records, and a watermark stands in for those that expire.

## Reads too

We meant to free a read's response as soon as it was sent, and run the read again if it was lost. But a
second run can give other bytes, and a caller that had half of the first would stitch the two together. So
every attempt runs at most once, and a repeat is always a new attempt. The simulated wire makes each run
of a read answer differently, so that stitching would show.

## What it costs

- A write's first contact takes one more round trip. A read's does not.
- The first write to a server that has restarted ends as `Timeout`, although it almost surely did not run:
  a copy might have reached the last incarnation. The store retries those under its own request IDs.
- The watermark also shuts out *older* attempts that have not arrived yet. Records are kept for at least
  50 ms so that one call with a short deadline cannot fail its neighbours.

## The rules in full

1. The caller sends with `server = 0`. Such a datagram may carry reads, never a write.
2. The server opens a session and answers with its own incarnation. The caller's is a fresh nonce, so
   that answer cannot be an old one. The caller ties the session to the first that it hears, for good, and turns to the short header. The server follows when it sees that.
3. A write waits for that, behind a `Ping` if need be. It then names the one incarnation that may run it.
4. A server answers a datagram for any other incarnation with `Reset`, under a new one, and does nothing else with it. For a short header, the `Reset` has the incarnation that was named in the caller's place.
   The caller drops the session and opens another. Its reads start again. Its writes that had been
   sent end as `Timeout`, since the last incarnation may have run them. Anything else from another incarnation is dropped.

Each end takes a datagram's number once, and drops one that 256 others have overtaken. A server answers
to the address of the highest.

A call makes **attempts**, numbered upward within a session. A server runs each at most once:

- It keeps an attempt's record, and its response or refusal, until the `Floor` passes it or a `Cancel` names it. A repeated
  `Announce` gets the same answer again. A caller names, in its next send, each attempt that has ended behind an older one.
- Without either the record goes at the deadline, or after 50 ms if that is later. The session's
  watermark then rises past it, and an unknown attempt under the watermark is refused as *forgotten*,
  unless it is in one of the last 64 runs of attempts that are known never to have come.
- A [brief read](../docs/services.md#brief-reads) has no record, nor has a read in a run, and the watermark passes it at once. A probe for one that is open draws `Running`. One for an answer that has
  gone is told *forgotten*, and the session's answers are then kept for 50 ms, since its path may lose more.
- A session that has over 8,192 records loses its old finished ones in the same way, 50 ms after their answers at the soonest.

A server may **defer** a request at any time before its handler starts. It drops the bytes and keeps the announcement. `Delayed` tells the caller
neither to probe nor to hedge for that long, for half of its time left, or for a second, whichever is least. A `Grant`, with a `Resend` for what was dropped, recalls the request. `Delayed` is also sent
for a response that waits for the server's outgoing link.

With the notice of a deferral comes `Barred`, and again with each grant: the request has not run, and the server will take no copy of it until its caller sends `Unbar` with that number.
The caller sends that with the bytes, when it is granted, or probes after the notice's time for a request that fits in one packet. Its other probes carry no bytes. So a call that reaches its deadline while it is barred, or before its last byte has left,
ends as `Busy` without another word from its server. Such a write is also sent again after a `Reset`, or if it has been forgotten.

A caller that gives an attempt up sends `Cancel`. A request whose deadline has passed when it is read is dropped, as if it had been lost.
