# One burst of losses makes an idle caller shed pages for seconds

The longest spells are mended. Those of about 1.5 s are open.

**How it showed.** On the builder rig with three copies, at 0.07% of steal, a builder whose cores and link were 30% used refused a third of its pages for 6.7 s. Its port dropped 574 packets in that whole minute. We saw two such spells in about seven minutes of quiet runs. With 2% of steal, 2.7% of all calls were shed.

**Who found it.** A model that was [timing a builder's variants](../small-steps.md) in runs of a minute. The usual runs last 5 s.

**Cause.** A burst that overflows the caller's own port begins [congestion control](../congestion-control.md), which then aims for a queue of 110 µs. On that rig a page's calls queue for about 350 µs behind each other, however few pages there are. So shedding goes on until the target has grown past that, which it does e-fold in a second.

And each step that had any excess pulled the target back by up to two thirds. A datagram that is overtaken is an excess until it comes, and that rig reorders hundreds a second.

To confirm it we began the loop by force every 6 s, and printed its state. The target's growth ended each spell. With the old rule three spells lasted 1.5 to 2 s, and in a fourth the target fell back and the spell lasted 3 s. With the new rule four lasted about 1.5 s. The run of 6.7 s has no such trace.

**Fix.** An excess lowers the target only once it has lasted 2 ms, as it must to begin the loop.

**What is open.** The loop does not know the queue that its caller had before the losses. Taking that for the least target would end these spells at once. But under a load that rises slowly it would be the queue just short of an overflow, so it needs the trials on full uplinks again. A target that grows faster would overflow those more often.

**Tests.** `datagrams_that_are_overtaken_keep_no_shedding_going` shows the fix. `shedding_soon_ends_if_the_queue_is_no_longer_than_before_the_losses` still fails.

**Cost.** On 50 simulated servers whose uplinks were offered 1.125 and 1.5 times their rate, 53.6 and 49.0% of calls were in time, against 53.3 and 48.9 before. `full_uplink` was not run on real processes.
