# A late result makes Dalli shun a gateway

**How it showed.** Over TLS, a `multi` block of 1.5 s deleted an absent key in a stall of 200 ms. Dalli then marked the gateway as down.

**Who found it.** A model that tested the gateway on real processes.

**Cause.** The late `NOT_FOUND` ends the connection. [For the sake of clients that have closed](a-late-reply-resets-a-closed-client.md), the hang-up left out `close_notify` if no fence came within a second.

**Fix.** It waits a minute for the fence, unless the gateway is stopping or has dropped a write. Dalli reconnected in 3 runs of 3.

**Tests.** `a_late_result_ends_tls_cleanly_though_the_fence_is_long_in_coming`.

**Cost.** A TLS client that sends no fence sees such a hang-up a minute late.

**What is left.** A dropped write is still reported after a second, so a block that goes on for longer meets the bare end.
