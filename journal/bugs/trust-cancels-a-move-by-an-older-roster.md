# `shard trust` could bring a leaver back, and put its newcomer out

**How it showed.** A shard stopped just after it had made a move, and the replica that was trusted had not heard that yet. The command counted the newcomer among the shard's replicas, and then wrote a roster with the dead leaver in its place.

**Who found it.** A tester of the operator's tools, by reading the code. The author reproduced it with the test below.

**Cause.** The choice was checked against the latest roster that anyone knew, and the move was cancelled with the chosen replica's own.

**Fix.** The choice keeps the roster that it was checked against, and records that one.

**Test.** `a_cancelled_move_keeps_the_members_that_were_counted_whichever_is_trusted`.

**Cost.** None.
