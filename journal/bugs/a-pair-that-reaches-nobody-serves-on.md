# A replaced or overruled pair that reaches nobody serves on

**How it shows.** Two servers are frozen or cut off. An operator replaces them, or runs `trust` on the third. The two then run beside a client that knows no better, and reach no other server. They give old values, and acknowledge writes that are later set aside.
They also do so for up to two seconds if they reach only a recorder, and for a round trip after a partition ends.

**Who found it.** The manual admitted it, and a model showed it on real processes: 30 of 30 acknowledged writes were lost.

**Why no fix keeps every promise.** Take two histories.

1. s0 and s1 are frozen for a minute. Meanwhile s2 dies, and etcd and all other servers become unreachable. They wake, and a client writes.
2. The same, but in that minute an operator trusts s2 beside a new s1, and those two are then unreachable too.

In both, s0 and s1 have the same disks, memories and clocks, and receive the same messages. So they give the same answer. In the first they must save the write, since a shard goes on with one server dead, even while etcd is down. In the second, that write is lost.
`trust` cannot wait for their consent either, since it exists for servers that never answer again.

**What was tried.** [The pair now stops](a-replaced-pair-is-never-told.md) as soon as it reaches its third or a recorder. With the map in etcd, an overruled pair already stopped on reading the new epoch there.

A lease from etcd, which `trust` waits out, was weighed and not built. It makes the pair refuse in both histories, so one dead server and an outage of etcd would stop every shard of that server. Those are two ordinary faults, and it would break a promise for them. It would also not cover a replacement from copies of the disks, which runs no command that could wait.

Another model found the argument sound only while that promise is kept, so for `trust` the lease is a fix that was declined. Nor does it cover the two seconds in which a waking pair answers beside a recorder that it could have asked first.

**What an operator can do.** Make sure that the former servers are off, before replacing them or running `trust`.

**Test.** `a_replaced_pair_that_reaches_nobody_saves_nothing` and `an_overruled_pair_that_reaches_nobody_saves_nothing` are expected to fail. `a_sound_pair_that_wakes_beside_a_dead_third_goes_on` is the first history.
