# A shard that stopped in a move can stay stopped after it is trusted

**How it showed.** A move had been agreed, a replica that was to stay died, and the newcomer's machine rebooted. The test trusted the best replica for as long as the shard was stopped.
The newcomer set its data aside once, and the other replica four times in three seconds. The shard then did not go on within two minutes.
Of ten more runs with that seed, side by side, eight passed and two were still at that step when they were cut off after 100 s.

**Who found it.** A fault test that failed once, with `ONCUE_SEED=2170678359`.

**Cause.** It is not known, since the test does not print the replicas' states. [The roster that `trust` records](trust-cancels-a-move-by-an-older-roster.md) and [the offers](restored-images-pass-once-their-fork-is-forgotten.md) had both just changed.

**Fix.** **It is open.** Nothing has been tried.

**Test.** `a_stayer_that_dies_as_the_newcomer_reboots_stops_the_shard_and_loses_nothing`, which is unchanged, and is expected to fail at times.

**Cost.** While it is marked, that test does not run in CI.
