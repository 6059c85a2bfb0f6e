# A write is given up at an earlier write's deadline

**How it showed.** With a timeout of 2 s and a shard that was stopped for 2.6 s, a write that came at 1.8 s was `Busy` after 0.35 s.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** Writes that wait go together in one request, which had the first one's deadline, and they all ended with it.

**Fix.** Only those end that are due, or have under 12 ms more. If the request cannot have run, the others wait again. If it may have, it is sent on as it is, to their deadline.
An attempt that is under way [now goes on for them](../flood-timeouts.md).

**Test.** `a_write_outlasts_an_earlier_one_of_its_request`.

**Cost.** A write that has timed out may be sent again with its neighbours. It still runs at most once, and in order.
