# A command that alone is cut off from a server takes it for dead

**How it showed.** `can-stop` passed such a server without reserving it, so a neighbour could pass too. `drain` and `replace` wrote it off, which spends its shards' one bad disk.

**Who found it.** A model that read the journal for faults that the known issues lacked.

**Cause.** Silence was judged by the caller's own calls.

**Fix.** The caller has the server's peers and the stewards call it. If one gets an answer, `can-stop` fails, and a drain goes on without a write-off.

**Test.** `a_server_that_its_peers_hear_is_not_taken_for_dead`.

**Cost.** Those commands take up to a quarter of a second longer for a dead server.

**What is left.** A server that nobody on the caller's side reaches may still run. No server can check [the operator's word](a-write-off-spends-the-one-bad-disk.md) that it is off.
