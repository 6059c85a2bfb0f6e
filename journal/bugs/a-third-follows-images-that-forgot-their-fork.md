# A third follows restored images that have forgotten their fork

**How it showed.** A pair was restored from images that were taken while the third was long away, and wrote more than 32,768 entries.
The third had meanwhile had a snapshot of the lost log, and had stopped. When they met, it set its saved writes aside and followed, and nobody was told.

**Who found it.** The author of [the fingerprints](restored-images-pass-within-their-span.md), in the simulation.

**Cause.** The pair had no hash to judge it by. A sound third that dies just after a snapshot looks the same, so it was not stopped.

**Fix.** They now differ. A leader sends a rank nothing that is more than 16,384 entries beyond its mark, until it has raised that rank's *offer* and saved it (`store/src/replica/offers.rs`). Offers travel with the marks.
Images lack the offers that came after them. So a third that no hash can judge, and that is beyond both its mark and its offer, is of another log. All three stop, and `shard trust` takes either log.

Only a leader says so, and only once the other replica has given its offers in that term, from a trusted disk. It makes no new offer while that one is here and has yet to.
So a third still sets its log aside and follows if the other is away or suspect when they meet. So it does if the images were taken in the midst of its catch-up, and later pins have since taken the room of those that its loss made. Both were [fixed later](a-third-gives-up-what-nobody-vouches-for.md).

**Test.** `restored_images_that_have_forgotten_their_fork_are_not_followed`, `a_leader_sends_nothing_far_beyond_a_mark_until_its_offer_is_saved`, and the model in `tests/restart_model/offers.rs`, which also shows that each condition is needed.
`a_replica_that_is_lost_just_as_it_has_a_snapshot_is_vouched_for_long_after` now has the sound third, which goes on by itself.

**Cost.** Three more numbers on each message between replicas and in the promises, 3 to 15 bytes. A catch-up from far behind waits for a flush of the leader's, and can lose a beat or two by that.
A leader whose disk stalls for 16,384 entries sends no more. One restored image of a leader that meets such a third before its other peer stops the shard, where it would have stopped only itself. Speed was not measured.
