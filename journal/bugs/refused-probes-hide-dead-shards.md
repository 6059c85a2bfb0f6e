# A steady stream fell behind dead shards again

**How it showed.** With the defaults and two of three servers killed, a stream of 2,000 `mg`s a second fell 3 to 5 s behind, in two runs of five on a busy machine.
With a timeout of 400 ms, every request of a stream of `set`s waited, for up to 795 ms.

**Who found it.** Not recorded.

**Cause.** The gate to a silent server refused the [gateway's probes](pipeline-waits-for-each-dead-shard.md) after a quarter of their time, and a probe that ended early counted as an answer.
Second, the time for which a connection had held its reading back counted as a pause of its client, so it forgot that it had waited.

**Fix.** A probe whose write is refused early goes on to read a key of that shard, and the read decides. So a flood of writes at a live shard does not refuse its reads.
A gap in which reading was held back is no pause.

**Test.** `dead_shards_are_found_though_their_gates_turn_the_probes_away`, `a_request_that_came_while_reading_was_held_up_does_not_wait_again`.

**Cost.** One read more for each probe that is refused; not measured.
