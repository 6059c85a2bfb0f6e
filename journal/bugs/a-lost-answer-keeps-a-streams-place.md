# A lost answer kept a stream's place for 5 s

**How it showed.** Three hosts had `--streams-max 8`, so one gateway had 12 places, and eight clients each opened one stream after another. With 8% of the datagrams lost, 2,638 of 3,987 streams ended as "too many open streams". With no loss, none of 3,309 did. Each host counted about 25 streams as `lost`, although every client got a status. No refused stream had run.

**Who found it.** A model that tested streams on real processes, before they were released.

**Cause.** Each `stream.open` that runs takes a place, and only its answer has the token that can free that. If the answer is lost, the caller asks again, there or at another replica, and takes a second place. The first is kept until the host has heard nothing of it for 5 s. The test shows this case; the run above was not traced.

**Fix.** The caller draws a number for its opening at each replica, and keeps it until that replica has answered. A service remembers its last 4,096 answers by those numbers, and gives a repeat the same one. The host still draws the token, so a replayed opening starts nothing.

The caller could have drawn the token, but a host would then need a record of all used ones. Counting only started streams would have let one process fill the table with others. A shorter wait for streams that have not started would lose those whose callers pause.

**What is left.** A replica whose answers are all lost for 50 ms, and which the caller then leaves for another, still holds the place for 5 s, as it does for any caller that falls silent. So do the repeats of a caller of 0.2.0. The fix costs nine bytes in an opening, and about 300 KB for each service that has streams.

**Test.** `a_stream_whose_first_answer_is_lost_needs_only_one_place`, which failed 300 of 300 runs before and passed 300 after, and the unit tests of `service/openings.rs`.
