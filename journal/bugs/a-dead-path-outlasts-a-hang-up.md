# A dead path outlasts a hang-up

**No server can avoid this, so it is a limit of [the contract for unconfirmed writes](../../docs/promises.md#the-gateway).**

**How it showed.** After a hang-up, a connection's input lay unread for 2 s. A `noreply` write that came 15 s after that had been read was lost. It was shown against a scripted store, with a delay in place of the path.

**Who found it.** The model that made the gateway [wait for a window probe](a-hang-up-does-not-wait-for-a-window-probe.md), as what that fix leaves.

**Cause.** Once its hang-up has been acknowledged, the gateway takes silence for the client's having finished. The path can fail after that acknowledgement.

**What was tried.** That fix waits for one more probe, and is kept.

**Why no wait is enough.** A stop has to end, and a dead client's connection has to be freed. Until the gateway closes, these two histories give it the same packets:

1. A client's machine acknowledges the hang-up, and any probe. The client is idle, and never closes.
2. The same, but after the last packet that gets through, the client sends a `noreply` write. The path is then down until after the close.

The gateway must close in the first, and a stop should exit with 0, since every pooled connection is like that. So it does both in the second, and the write is lost.
A probe just before the close would report a path that is down by then, but would save no write, and the second history moves to just after the probe. That has not been built.

**The peer.** A path lost a client's `noreply` write, let a stop's hang-up through, and was then down for 5 s. In 3 of 3 runs each, memcached 1.6.18 and the gateway lost the write, and exited with 0.

**Test.** `a_write_whose_path_outlasts_a_hang_up_is_lost_and_passes_no_fence`.

**What a client can do.** Ask for replies, or end such writes with a fence and read its reply.
