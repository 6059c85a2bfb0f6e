# An attached caller drew eight replicas that had drained

**How it showed.** 11 of 12 replicas in a file drained while their caller was idle. 88 to 107 of its next 300 reads timed out. A linked caller failed none.

**Who found it.** A model that tested the connectors, and had not written them.

**Cause.** The host heard `Leaving`, but [told the service only with the end of a call](an-attached-caller-draws-dead-replicas.md) that had drawn that replica.

**Fix.** Every 50 ms, the host tells each service which of the replicas that it has drawn have fallen silent. A drain gives 250 ms of notice. Services of `0be6ce6b` do not ask for that, and are not told.
To let the host draw would send it every pool, which may have hundreds of addresses.

**Test.** `a_pool_passes_over_the_replicas_that_drained_while_its_service_was_idle`.

**Cost.** A thread in each host at which services may attach. It watches up to 16,384 replicas for each process.
