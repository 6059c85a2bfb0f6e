# A drain waited 2 s for a caller that had exited

**How it showed.** After eight runs of `oncue get`, SIGTERM drained a server in 2.0 s. `0be6ce6b` took 0.4 s.

**Who found it.** A model that tested the connectors, and had not written them.

**Cause.** A drain [waits until its answers are acknowledged](a-drain-loses-answers.md). A caller acknowledges with its next send, and one that exits has none.

**Fix.** A host that is dropped sends what it owes on each of its sessions.

**Test.** `a_drain_repeats_no_answer_to_a_caller_that_has_stopped`.

**Cost.** A datagram for each session as a host stops. A caller that is killed, exits without dropping its host, or loses that datagram still costs up to 2 s. A server cannot tell it from one that is cut off for a moment and lacks a write's answer.
So a service waits, and [a server of the store does not](a-killed-caller-delays-a-drain.md).
