# A paused writer keeps its place at the gate

**How it showed.** After two full disks, a memory limit and then a power cut, one gateway answered `busy` to the writes of every shard, although the cluster was well again.
The other gateway recovered at once. The first stayed shut for 10 s, until a firewall happened to cut it off from two of its servers. Its `noreply` writes then landed, so nothing was lost. After a minute they would have been given up.

**Who found it.** An outside audit, with seed 902641, in the first version of [the retries of `noreply` writes](../gateway-retries.md). That version was never released.

**Cause.** A writer can be given a place at a server's gate just as its last ready write runs out of time. It then had nothing left to do, and gave the place back.
With retries it may also hold writes that rest after a full shard has refused them. It then paused, and that path forgot the place.
A gate shrinks to one place in an outage. If that one is lost, no attempt is made, so no answer comes that could open the gate again, and each shard's writer waits there once it tries that server.

The cause was found by reading, since the record does not show a gate's state. One build then logged each such pause, and had a switch for the fix.
In 50 s of those faults each gateway paused so 1 to 9 times. Both runs without the fix ended with a gateway that stayed shut, and neither run with it did.
Our first guess was that an attempt had been given a share of its write's whole minute. That time is capped at 300 ms.

**Fix.** Giving a place back no longer depends on the writer's next step. Whatever place a send has not taken is returned.

**Test.** `a_writer_that_pauses_gives_back_the_place_that_it_was_just_given`.

**Cost.** None.
