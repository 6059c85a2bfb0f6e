# Callers that had exited shut their machine out

**How it showed.** After 33,600 short-lived clients, their machine got no more answers. In simulation the 32,769th session within 90 s was ignored.

**Who found it.** A model reported it as a lead, and another reproduced it in simulation.

**Cause.** A caller exits without a word, a server keeps its session for 90 s, and a machine may have half of a lane's 65,536.

**Fix.** A machine that has its share gives up one of its own sessions for each new one: of 64 drawn at random, the longest silent that has no request, and has said nothing for 2 s. To forget a caller [is to restart](../at-most-once.md), so no write can run twice.

**Options that were turned down.** A farewell needs a new frame, and a killed caller sends none. A list in order of use would cost every datagram something.

**Test.** `callers_that_have_exited_do_not_shut_their_machine_out`.

**Cost.** 64 looks for each first contact beyond the share, which was not measured. At over about 500 new sessions a second on one lane, an idle caller on that machine can lose its session, and its next writes then end as `Timeout`. The limit still holds for sessions that are in use.
