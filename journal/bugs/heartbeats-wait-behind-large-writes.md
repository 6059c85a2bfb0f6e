# Heartbeats waited behind a flood of large writes

**How it showed.** Four servers shared two CPUs, and 64 connections set values of 500 KB. Some steps had elections.
In a trace, frames of 200 bytes to 2 KB took up to 89 ms, and followers campaigned after 102 ms without a word from a leader that was sending all along.

**Who found it.** The author, while mending [another bug](large-floods-pass-for-stuck-shards.md).

**Cause.** A request that has waited for over 1 ms is deferred, which is common where threads wait for CPUs. A deferred one is granted only in spare time, into spare room on the link, and eldest first.
Large messages leave neither for as long as they keep coming. So a heartbeat has a stream of its own, but it still stood behind the flood in the transport.

**Fix.** A small deferred request of the top rank that has waited for three limits is [granted as soon as its own service could start it](../../docs/control.md#grants).
With that alone, three steps of 2 s had 53 campaigns and raised the terms by 10, against 311 and 17. It must still be read within 1 ms, which only a server that is not swamped can be sure of.
So [the gates now hold such a flood back](large-floods-pass-the-gates.md) too. Hurrying the large frames of entries as well did no better than hurrying none.

**Test.** `a_small_call_of_the_top_rank_that_was_deferred_does_not_wait_out_a_flood_of_large_ones`.

**Cost.** None that stood out from the noise, in 14 alternating pairs of steps with small writes. A frame of over 8 KiB, as of the heartbeats of over 40 shards that one server leads for another, is not hurried.
