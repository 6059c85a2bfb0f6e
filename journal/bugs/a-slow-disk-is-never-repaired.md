# A server with a very slow disk is never repaired

**This is open.**

**How it shows.** With flushes of 1.2 or 1.5 s, a server failed `/ready` and stayed `active`. The manual says that it is repaired in time, as a server whose disk hangs is.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** The placement controller takes any applied entry for progress, even while the replica falls further behind.

**What is left to try.** Count it as progress only if the lag shrinks. A sound server that catches up under heavy writes must not be given up for that. It has not been tried.

**Test.** `an_unready_server_that_falls_ever_further_behind_is_given_up` is expected to fail.
