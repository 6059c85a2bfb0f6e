# Reads fail, or are told of no such method, although a replica is well

**How it showed.** With the service's process killed on 6 of 8 hosts, 3% of reads that had 5 s were `Busy` within half a second. With 7 of 8 addresses taken by another service, 20% ended as `UnknownMethod`, which no client
tries again. With two replicas it was enough that one declined while the other stalled. A method that is being rolled out meets the same.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** A shard has up to eight replicas and a call had six attempts, declined ones among them. A replica that had just declined was preferred to a silent one, so it got all six. After the sixth, "no such method" was final.

**Fix.** Declined attempts do not count when a call goes to a replica that has not refused it. A read that would end as `Declined` goes to a silent replica instead, unless that has been silent for longer than the
read's whole time. That comes last, since a decline may soon pass and the silent one may be dead. A write does not go there, where it would be left in doubt, and ends as `Busy`.
`UnknownMethod` is final only once every replica of the call has said so, or if retries are off.

**Test.** `a_call_reaches_the_one_replica_of_eight_that_runs_it`, `a_read_that_the_others_decline_waits_for_a_replica_that_has_stalled`, `a_method_is_unknown_once_every_replica_has_said_so`,
`a_write_is_refused_and_not_told_of_no_such_method_while_a_replica_is_silent`. `a_replica_that_has_long_been_dead_holds_up_no_refusal` bounds the cost.
The five cases that showed it, on real processes, now fail none of 24,265 reads.

**Cost.** A call that all of eight replicas decline asks eight, and not six. For one timeout after a replica's death, a read that the others decline is `Busy` only at its deadline.
A method that no replica has gives `Busy`, and not `UnknownMethod`, for as long as one of them is silent.

**What is left.** A call knows eight replicas. Of a shard that has more, all the eight that it drew may decline, or lack the method.

`Busy` beside a silent replica was looked at again, and is right: that replica may have the method, and `UnknownMethod` would then be a wrong answer that no client retries.
