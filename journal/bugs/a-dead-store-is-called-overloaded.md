# Writes to a dead store are refused as an overload

**This is open.**

**How it shows.** With every server dead, 97 of 100 lone writes ended as `Busy(Overloaded)`, for which the manual advises more capacity. Of 300 linearizable reads, 298 ended as `Declined`. Plain reads ended as `Unreachable`, which is right.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** A refusal by the client's own gate replaces the reason that the write's last attempt gave.

**What is left to try.** Keep `Unreachable` while the shard's servers are away, for linearizable reads too. That has not been tried.

**Test.** `lone_writes_to_dead_servers_are_not_refused_as_an_overload` is expected to fail.
