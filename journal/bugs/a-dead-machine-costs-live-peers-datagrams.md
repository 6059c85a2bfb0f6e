# A dead machine costs live peers their datagrams

**How it showed.** With six of nine servers' machines off on the local subnet, the remaining hosts lost a few sends to each other, and logged `No route to host` with the address of a sound peer.
Four hosts did so within 30 s, where none of `67ca83f` did.

**Who found it.** A model that tried to break [the change that turned `IP_RECVERR` on](../path-mtu.md), before it was released.

**Cause.** Each ICMP error fails the socket's next send, whichever peer that is for, so a send was tried three times. That is enough for a closed port.
But Linux holds the datagrams for a machine that does not answer ARP, and after three seconds reports them all at once. Such a burst failed all three tries.

**Fix.** A send is tried again for as long as the socket's error queue explains its failures, up to 256 times. It is given up after three failures in a row that have no report, as when there really is no route.

**Test.** `a_burst_of_icmp_errors_fails_no_send_to_a_live_peer`.

**Cost.** A send that succeeds pays nothing. One that meets a burst makes about three system calls for each failure.
