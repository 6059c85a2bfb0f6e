# A slow method waited a whole run of its handler to repair a loss

**How it showed.** Writes took 500 ms of their 1 s, and had answers of 100 KB. With 2% of datagrams lost, 13 of 1,820 ran and timed out. In simulation at 1%, 118 of 200 were over 200 ms late, and 106 if the request was the large one.

**Who found it.** A tester of the connectors, on real processes.

**Cause.** An attempt had one timeout, which includes the learned time of its handler, although no handler runs while a message is on its way.

**Fix.** Once a response has begun, the timeout is at most the round trip and 10 ms. A request that needs grants is probed that long after its announcement, and after its last grant. That probe draws no hedge, since the request may well be running.

With those two, 3 of 720 real writes still timed out, and 11 of 4,000 simulated ones. So later probes now come after at most a third of the time left, and a server counts as at work on earlier attempts for only 10 ms after it was heard.
That leaves 6 simulated ones, and was not measured on real processes.

**What is left.** The loss of a small request, of a response's first datagram or of that one probe still looks like a handler at work.

**Test.** `a_slow_method_has_the_losses_in_its_large_messages_repaired_promptly` and `writes_that_take_half_of_their_time_outlast_a_lost_datagram`.

**Cost.** One more datagram each way for a large request whose handler takes over 10 ms.
