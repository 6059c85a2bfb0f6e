# Patient callers got past a dead server late, if its writes were slow

**How it showed.** On a simulated clock, with saves of 4 ms and a timeout of a second, a write took 217 ms after their leader's death. The default timeouts are not affected.

**Who found it.** Not recorded.

**Cause.** A server's first silences nearly closed its gate, and [a patient attempt then waited](patient-callers-starve-at-a-closed-gate.md) 16 times the mean, up to 300 ms. It went on waiting once the server was known to be away.

**Fix.** It waits three times the mean, at any window. The mean takes in the attempts that were given up, so on a server that is only slow it grows until they succeed.

**Test.** `a_patient_caller_gets_past_a_dead_server_with_a_slow_disk_as_quickly`, for saves of 1 to 20 ms.

**Cost.** None was measured. An attempt still runs its time out at a server that is away, which with saves of over 50 ms is longer than an election.
