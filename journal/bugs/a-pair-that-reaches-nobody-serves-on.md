# A replaced or overruled pair that reaches nobody serves on

It is fixed for `trust` where the map is in etcd and four servers were active before the pair was cut off, and open otherwise.

**How it shows.** Two servers are frozen or cut off. An operator replaces them, or runs `trust` on the third. The two then run beside a client that knows no better, and reach no other server. They give old values, and acknowledge writes that are later set aside.
They also do so for a round trip after a partition ends. A pair that woke beside a recorder did so for up to two seconds.

**Who found it.** The manual admitted it, and a model showed it on real processes: 30 of 30 acknowledged writes were lost.

**Why no fix keeps every promise.** Take two histories.

1. s0 and s1 are frozen for a minute. Meanwhile s2 dies, and etcd and all other servers become unreachable. They wake, and a client writes.
2. The same, but in that minute an operator trusts s2 beside a new s1, and those two are then unreachable too.

In both, s0 and s1 have the same disks, memories and clocks, and receive the same messages. So they give the same answer. In the first they must save the write, since a shard goes on with one server dead, even while etcd is down. In the second, that write is lost.
`trust` cannot wait for their consent either, since it exists for servers that never answer again.

**What was tried.** [The pair now stops](a-replaced-pair-is-never-told.md) as soon as it reaches its third or a recorder. With the map in etcd, an overruled pair already stopped on reading the new epoch there.

**Fix.** Where somebody outside the shard can be asked, the first history now gives way: a pair needs [a warrant](../warrants.md), which `trust` waits out. That page has the options and the cost. A replica that wakes also asks the recorders at once, within the 300 ms that it waits anyway.

**What is left.**

- Three servers with a map file have nobody to ask. There the two histories differ only in one dead server, which a shard must survive.
- With only etcd, or only recorders, a pair that was cut off and never paused serves on.
- A replacement from copies of the disks runs no command that could wait, so the former pair has up to 4 s even where it always needs a warrant.
- A recorder that is cut off with the pair, and that the operator drains as dead, goes on giving warrants.
- A machine whose monotonic clock stands still while it is frozen keeps the rest of its warrant.

**What an operator can do.** Make sure that the former servers are off, before replacing them or running `trust`.

**Test.** `a_replaced_pair_that_reaches_nobody_saves_nothing` and `an_overruled_pair_that_reaches_nobody_saves_nothing` are expected to fail. `a_sound_pair_that_wakes_beside_a_dead_third_goes_on` is the first history.
`a_pair_that_is_cut_off_from_everybody_stops_before_an_operator_has_waited` and `a_pair_that_wakes_from_a_long_pause_serves_only_once_somebody_has_answered` pass in the simulation.
`a_pair_serves_on_the_word_of_etcd_or_of_a_recorder_and_not_without_both`, `a_pair_of_three_servers_needs_etcd_only_after_a_pause` and `trust_outwaits_the_warrants_of_a_pair_that_may_be_cut_off` run real processes.
