# A third replica misses how an admission ended

**How it showed.** In the simulation, the third voted in the recovery election of two copied servers, and died within a few milliseconds. The copies saved writes and were rolled back.
The third then spoke, knew nothing, and a linearizable read went backwards. So it did if the two moved in turn, and the third died with the second's admission in its log.

**Cause.** Marks cover only what is known to be committed, and a vote did not record whose disks attended.

**Fix.** A vote saves the attendees' names until the voter is admitted. Every standing carries them, and those of the admissions that its log leaves open (`replica/successors.rs`).
A trusted disk of another name, whose log ends before that point, stops and counts as lost. If the two have rebooted as well they have new names, and are two old disks that nothing can tell.

**Test.** Both in `simulation/unwitnessed.rs`, and the model's `a_third_that_missed_how_an_admission_ended_stops_a_rolled_back_pair`.

**Cost.** A sound disk whose successor was proposed, or attended an election, and never got in, may have to be admitted again, and is the shard's one bad disk until then.
Envelopes are six bytes longer, and saved promises three, while all is well.
