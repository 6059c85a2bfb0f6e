# A stalled lane held up the deadlines of its calls

**How it showed.** Outcomes of 50 to 94 ms on real machines, now and then. With a lane's lock held, a call did not end at all until it was released.

**Who found it.** The review of `98c567c`.

**Cause.** A call's deadline and its sink were both inside its lane. A core that the kernel stops in the middle of a step keeps that lane's lock, so no other core could end the call. Nor could any reach the endings that a stalled core had taken out, and not yet told.

**Fix.** Sinks are kept outside the lane, in slots that each have a lock of their own, until the moment that they are told. The cores look through those every 1 to 5 ms. A call or a timer that has been due for three looks, which is about 3 ms, is ended by whichever core finds it, after that has tried the lane itself.
Looks are counted because a pause of the whole process otherwise let one core time out what another was about to refuse, in 15 runs of 114. For the same reason a core leaves its outcomes in their slots before it tells the first sink.
A call that was still in the lane's mail is `Busy`, and one atomic word keeps the lane from starting it afterwards. So is one that its server has [barred](a-rush-times-out-whole.md). Any other is a `Timeout`. Its datagram may leave when the stalled core goes on, which to a server is a delay in the network: such a write "may yet" run, once.

It is in the host and not in the futures, since the store, the gateways and C have sinks and no future. So pages, `until`, tonic and attached services all have it. It takes a second core: while a host's only one is stopped, the host is not running.

**Test.** `a_call_ends_by_its_deadline_although_its_lane_has_stalled` and the others in `crates/host/src/stalls.rs`. Under many schedules, `an_overdue_call_is_refused_only_if_its_lane_will_not_start_it` and `an_overdue_call_does_not_end_the_next_one_in_its_slot`.

**Cost.** A slot, and two or three short locks, for each call or each lane's part of a page. A lane keeps as many slots as it has ever needed at once. A call that its lane would have refused can now be a `Timeout`, if that lane is stalled for 3 ms at its deadline. The time was not measured.
