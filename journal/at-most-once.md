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
