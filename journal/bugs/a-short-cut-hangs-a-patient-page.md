# A short cut hangs a patient page

**How it showed.** After a cut of 0.2 s, most calls of a page waited out their 10 s on a sound network.

**Who found it.** An independent model's test.

**Cause.** The cut left the session no credit. A probe without credit was dropped, and no timer stood behind the ping that would have brought more. An MTU probe's echo then ended the silence, which cancelled that ping in every round.

**Fix.** A probe that lacks credit, or that goes to a server which is away, waits in its session, and is sent when the server is heard. The session's eldest attempt does not back off beyond 20 ms, so it is the timer behind the pings.

That was not enough at first: a read that was answered elsewhere took the timer with it, and left the writes behind it waiting. So a closing attempt hands its timer on.

**Test.** `open_calls_end_promptly_once_a_cut_has`, which demands every answer within 100 ms of the cut's end.

**Cost.** One more look at an empty queue for each datagram, and for each attempt that is not in a batch.
