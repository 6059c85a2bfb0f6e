# A third replica misses how an admission ended

**How it showed.** In the simulation, the third voted in the recovery election of two copied servers, and died within a few milliseconds. The copies saved writes and were rolled back.
The third then spoke, knew nothing, and a linearizable read went backwards. So it did if the two moved in turn, and the third died with the second's admission in its log.

**Who found it.** The review of `98c567c`.

**Cause.** Marks cover only what is known to be committed, and a vote did not record whose disks attended.

**Fix.** A vote saves the names of the disks that it is to replace, until the voter is admitted. Every standing carries them, and those that its log's open admissions replace (`replica/successors.rs`).
Such a disk, if it is trusted and its log ends before that point, stops and counts as lost. If the two have rebooted as well they have new names, and can be told only [by a third that has an entry of the winner's](a-rebooted-pair-forgets-its-votes.md).
A first version named the successors instead. The random search then showed an old copy of a voter's disk accusing a sound disk that had come later still.
So could an election that took a late greeting for an attendee, and one is now held only among replicas that have answered.

**Test.** Both in `simulation/unwitnessed.rs`, `a_late_greeting_of_a_dead_life_does_not_get_its_successor_voted_out`, and the model's `a_third_that_missed_how_an_admission_ended_stops_a_rolled_back_pair`.

**Cost.** A sound disk whose successor was proposed, or attended an election, and never got in, may have to be admitted again, and is the shard's one bad disk until then.
A recovery election begins up to two beats later. Envelopes are six bytes longer, and saved promises three, while all is well.
