# Idle streams had slow readers cut off

**How it showed.** One client held as many idle watches as the gRPC gateway admits. Another, which read a download at 20 KB/s, lost its connection after 32 s, and a prompt watch with it.

**Cause.** The gateway gives up on overdue responses once half of its memory is in use, and streams are admitted up to that same half. So it was short for as long as the watches stayed, and the cut freed next to nothing.

**Fix.** It is short once half of what streams leave is in use. With no streams that is the old rule.

**What is left.** A gateway that is truly short still cuts off a very slow reader's whole connection. The manual now says so.

**Test.** `idle_streams_alone_do_not_have_slow_readers_cut_off`.
