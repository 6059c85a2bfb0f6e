# `can-stop` passes the last recorder

**How it showed.** Of four servers, one was dead and etcd was down. `can-stop` passed the one that shared no shard with it. Once that had stopped, 40 reads of 40 failed.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** The check knew nothing of [warrants](../warrants.md).

**Fix.** Both servers of each pair that would be left are asked who gives them warrants. They ask etcd and the recorders at once, and one that stays must answer. For a recorder, every shard is looked at.

**What was weighed.** The command could ask etcd itself. But it may reach an etcd that the pair does not, as after a move from one that has died.

**Test.** `the_last_recorder_of_a_pair_can_stop_only_while_etcd_answers`.

**Cost.** With etcd and four servers, a pass waits for the pairs' next look, which comes every 80 to 200 ms, and a refusal takes over a second. A recorder's check surveys the whole fleet. The store has one more method, and a server that lacks it needs no warrant.
