# A distant etcd is connected to without end

**How it showed.** At a round trip of 400 ms, one stall made servers reconnect for ever. At 700 to 900 ms, a pair stopped on and off.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** A reading for a warrant asks a second member after 600 ms. Each answer dropped the other's connection, and a new one takes longer than that.

**Fix.** An answer on a connection that was dropped drops no other. The 600 ms begin only after the time that the last reading took.

**Test.** `a_distant_etcd_is_not_connected_to_without_end`.

**Cost.** A silent member is passed over one round trip later.
