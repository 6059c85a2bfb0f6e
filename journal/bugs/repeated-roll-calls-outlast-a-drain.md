# Repeated roll calls outlasted the host that withdrew

**How it showed.** With 100 ms to etcd and back, reads failed for 1.2 to 4.4 s in an orderly change of the number of shards. 10 changes of 10.

**Who found it.** A model that tested the transport, and had not written the names.

**Cause.** [An earlier fix](an-answer-to-a-roll-call-outlives-its-host.md) dated a roll call from the last routine look, so even a fresh one was repeated. The host that withdrew waited a fixed half second.

**Fix.** Answers are dated from the last look that found none. The host that withdraws waits for 40 looks, so its wait grows with etcd's round trip. Dropping an announcement gives up after a second of silence, where it gave up after a second in all.

**What was not enough.** A host that is busy with a routine look still finds others' answers first, and repeats the roll call: in 4 changes of 6 at 100 ms, and none of 3 at 60 ms. A wait inside the withdrawal's one call to etcd could last only 2.5 s, and failed reads in 3 changes of 3 at 200 ms. With the present wait, one read of 8,512 timed out there, on a busy machine.

**Test.** `a_roll_call_that_was_just_seen_unanswered_is_not_made_again`.

**Cost.** At a slow etcd, each withdrawal that leaves a gap can wait 5 s for the roll call.
