# A dead server passes for a deaf one

This is open. It misleads an operator, and costs no data.

**How it showed.** A server was killed on a machine that stayed up. `cluster status` mostly said that it "is running but does not answer, so it most likely has another secret", and left out the advice to drain or replace it. The command ran on a machine whose clients were calling that server.

**Who found it.** A model that tested the fleet's runbooks, with each process in a network namespace of its own.

**Cause.** A host never answers what it cannot authenticate, so only its kernel's refusal tells a closed port from a wrong secret. Linux sends each machine one such refusal a second, and the clients' datagrams draw it first. Loopback has no such limit.

**What was weighed.** None of these was built.

| option | why not |
|---|---|
| Knock for longer. | A busy client still draws nearly every refusal. |
| Give the advice to drain whenever some other server answers. | A server with another secret is sound, and a drain would write its disk off. |
| Have each host hold the TCP port of the same number, since resets are not limited. | This looks sound. But `0d5881fc` does not hold it, so its deaf hosts would pass for dead, and another program may have that port. |

**Test.** `a_dead_server_that_others_on_this_machine_call_is_not_taken_for_deaf` is expected to fail.
