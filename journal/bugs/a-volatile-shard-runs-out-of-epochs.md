# A volatile shard runs out of epochs

**How it showed.** By reading the design. No run has come near it.

**Cause.** A position has 16 bits for its epoch's number, and a client refuses a lower one. Each renewal takes up to three numbers, after random skips that end at 24,576. So a shard can begin again about 13,000 times.
Two servers that crash together every ten seconds would use those up in a day and a half.

**Fix.** It is open. Numbers could wrap if clients compared them in a circle, but they keep their positions by an atomic maximum, on the path of every read. A wider position would add bytes to every read and every answer.

**Test.** `a_shard_whose_epochs_are_used_up_still_begins_again`.
