# Calls failed during a rotation of the secret

The rotation was not the cause in the one run that we traced. [What was](gates-close-on-servers-that-wait-for-cpus.md) is open.

**How it showed.** In two audits, 4 and 6 calls failed while the secret was rotated.

**Who found it.** [The audit](../verdicts.md).

**What we looked at.** A rotation touches no session, so there is no handshake. A thread of its own reads the file and swaps one pointer, and each datagram is sealed as it leaves. Hosts that are a step apart try a second key.

We ran seed 586669 again at `d64d0235`, on CPUs that compilers crowded, and 113 of 3,057 probes failed in the rotation.

- No process dropped a datagram for its key. Each took every step within 200 ms of the others, and steps are 1.5 s apart.
- The failures that we looked at were writes, refused as `Busy` after 12 to 25 ms.
- They came before, between and after the steps. Most were 1 s in, when all hosts had the same keys and still sealed with the old one.

The records of the two earlier audits were not at hand.

**Test.** `a_rotation_under_load_fails_no_call_and_shuts_the_old_secret_out`.

**Cost.** None, since the rotation was not changed.
