# A held-up write overtakes a later one

**From format 14 on the later write [fails, where its client can see that](../rivals.md).** No rule can keep it, as the two histories below show. The test is `a_write_that_is_held_up_before_any_gateway_has_it_fails_a_later_one_and_not_in_silence`.

In format 13 it was skipped, and its fence passed. That came with [dated writes](../late-writes.md), and `0d5881fc` keeps the later value.

**How it shows.** A write is held up on its way to one gateway. A later `noreply` write to its key waits at another, which is cut off. The first arrives and lands, and the later one then gives way to it.

**Who found it.** An independent model, on real processes, where the gateway's own back-pressure or a read ahead of it held the write. Those two are mended. A proxy or the network can still hold it.
So can the network between a client that has no recent stamp and the shard.

**Cause.** A write is dated by its arrival, since the protocol has no time of sending. These two histories give every gateway the same bytes at the same times:

1. One write is sent at 0 s and held until 2 s. The other is sent at 1 s, and waits until 3 s.
2. The first is sent at 2 s, and arrives at once. The other is as before.

The waiting write should stay in the first, and must give way in the second. The second needs only one fault, so it decides.
