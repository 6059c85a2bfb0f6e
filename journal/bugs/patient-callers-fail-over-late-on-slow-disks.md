# Patient callers get past a dead server late, if its writes were slow

**How it showed.** On a simulated clock, with saves of 4 ms and a timeout of a second, a write took 217 ms after their leader's death. The default timeouts are not affected.

**Cause.** A server's first silences nearly close its gate, and [a patient attempt then waits](patient-callers-starve-at-a-closed-gate.md) 16 times the mean, up to 300 ms. It goes on waiting once the server is known to be away.

**Fix.** Open. Not tried: ending an attempt when its server is found to be away.

**Test.** `a_patient_caller_gets_past_a_dead_server_with_a_slow_disk_as_quickly`.
