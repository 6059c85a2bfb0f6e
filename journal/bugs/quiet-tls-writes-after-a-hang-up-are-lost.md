# Quiet TLS writes after a hang-up are lost

**Open. A fix was built, and did not help.**

**How it showed.** A stopping gateway hung up on an idle TLS client. That then sent 330 quiet meta sets with no error, and closed without reading. 78 were taken. The stop counts the reset, and so exits with an error.

**Who found it.** It was foreseen in [the fix for clients that had closed already](a-stop-resets-a-closed-tls-client.md).

**Cause.** A meta or binary client whose last request wanted a reply is sent `close_notify`. A kernel that closes a socket with data unread resets it, and drops what it has not sent.

**The fix that failed.** The gateway reset such a connection once its hang-up was acknowledged, and looked for that every 2 ms, so that the next write would get an error. The test lost just as many, since its writes began before that. A real path leaves a round trip for them. It also gives up the 250 ms in which a write that the network has lost once is still taken.

**Why no hang-up suits all.** Until the hang-up, an idle client that will send quiet writes looks the same as one that will read. The first must be sent no byte. The second needs `close_notify`: [without it, Dalli marked the gateway as down](a-stopping-gateway-drops-writes.md).

**Test.** `quiet_tls_writes_that_begin_after_a_hang_up_are_taken_or_fail` is expected to fail.
