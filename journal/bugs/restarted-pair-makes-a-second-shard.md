# A restarted pair makes a second shard

**How it showed.** Two servers were copied to new machines and rolled back, or overruled by `trust` and restarted. With the third down, or sending to the
new addresses, they served old values and saved writes in a second log. Repair could then evict the third, and with it the true log.

**Who found it.** The review of `98c567c`.

**Cause.** Their proofs fitted, and they gave the third only 220 ms to speak.

**Fix.** A start campaigns only once it is confirmed: by a confirmed peer, by both peers, or by the operator (`replica/confirmation.rs`). Only an envelope that names this very start counts.
A third with an empty disk confirms too, since a shard must survive the loss of one disk. `shard status` names the server that is waited for, and `trust` accepts such a shard.

**Test.** All of `simulation/restarted_pair.rs`, `a_pair_that_restarts_beside_a_dead_server_waits_until_one_is_trusted`, and the model's
`a_rolled_back_pair_that_has_just_started_need_not_be_told`, which loses a write in three steps without the rule. Tests that need a forked pair now mislead it with an empty stand-in.

**Cost.** Two processes that restart together beside a dead server stop their shard until it is back or an operator acts. "Together" is before the first has been confirmed, which takes
three beats at most. Every envelope is a byte longer.
