# A lost answer keeps a stream's place for 5 s

**How it showed.** Three hosts had `--streams-max 8`, so one gateway had 12 places, and eight clients each opened one stream after another. With 8% of the datagrams lost, 2,638 of 3,987 streams ended as "too many open streams". With no loss, none of 3,309 did. Each host counted about 25 streams as `lost`, although every client got a status. No refused stream had run.

**Who found it.** A model that tested streams on real processes, before they were released.

**Cause.** Each `stream.open` that runs takes a place, and only its answer has the token that can free that. If the answer is lost, the caller asks again, there or at another replica, and takes a second place. The first is kept until the host has heard nothing of it for 5 s. The test shows this case; the run above was not traced.

**Fix.** It is open, and nothing has been tried. If the caller named its stream in the opening, a repeated one could get the same place, and the caller could close a place whose answer it never had. A shorter wait for streams that have not started would instead lose those whose callers pause. With the default limit, one process would have to lose over 1,600 such answers a second at one host.

**Test.** The marked `a_stream_whose_first_answer_is_lost_needs_only_one_place`. It had one replica, and began to pass once a lone replica's first opening was given 800 ms in place of 50. The cause is unchanged, so it now has a second, silent replica.
