# A replica that was catching up gave up its vote after 220 ms of silence

**How it showed.** A server came back after a peer had restarted. While it caught up, that peer died, and the leader paused for 0.4 s. Its shards then stayed stopped.

**Who found it.** A model that tested `0be6ce6b` on real processes.

**Cause.** A start that both peers confirm supports no log that is behind theirs. If no peer with such a log was present, it gave up its proof, to bring on a recovery election. A peer that was only silent counted as one without, and a new admission needs all three.

**Fix.** It gives up its proof only while both peers are present and neither can lead. If the only such log is on a silent server, both of the others now say that they wait for that one, so `trust` still works.

**Test.** `a_replica_that_is_catching_up_keeps_its_vote_through_a_pause_beside_a_dead_one`, and `two_replicas_that_may_not_go_on_without_a_longer_log_say_whose_it_is`.

**Cost.** None.
