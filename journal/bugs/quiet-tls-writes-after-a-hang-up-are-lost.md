# Quiet TLS writes after a hang-up are lost

**Mended for every client that has not asked for `version`.** A stopping gateway now sends those no `close_notify`. Dalli needs that word, and asks for the version on each connection, and it ends all its quiet writes with a fence. The run below then lost 0 of 300, and the gateway exited with 0.
The test is `a_stop_leaves_an_idle_tls_client_nothing_to_read_that_would_cost_it_its_quiet_writes`. The cost is that other meta and binary clients find an unexpected end of TLS at a stop, as text clients did already.

For a client that has asked for the version, and for a write that begins after the close, the rest of this page holds. **No server can avoid that, so it is a limit of [the contract for unconfirmed writes](../../docs/promises.md#the-gateway).** A fix was built, and did not help.

**How it showed.** A stopping gateway hung up on an idle TLS client. That then sent 330 quiet meta sets with no error, and closed without reading. 78 were taken. The stop counts the reset, and so exits with an error.

**Who found it.** It was foreseen in [the fix for clients that had closed already](a-stop-resets-a-closed-tls-client.md).

**Cause.** A meta or binary client whose last request wanted a reply is sent `close_notify`. A kernel that closes a socket with data unread resets it, and drops what it has not sent.

**The fix that failed.** The gateway reset such a connection once its hang-up was acknowledged, and looked for that every 2 ms, so that the next write would get an error. The test lost just as many, since its writes began before that. A real path leaves a round trip for them. It also gives up the 250 ms in which a write that the network has lost once is still taken.

**Why no stop suits all.** A stop has to end. Until it does, these two histories give the gateway the same packets:

1. A TLS client sits idle in a pool, and never closes.
2. The same client begins its quiet writes just as the gateway, having waited as long as it will, closes. It then closes without reading.

The gateway must close in the first, so it does in the second. The client's kernel takes the first write with no error, and the write is lost.

How many are lost is a choice. `close_notify` is data, so a client that closes with it unread loses all that its kernel holds. With TCP's bare end the run below lost none, since its writes began within the gateway's 250 ms.
But an idle client that will only write looks the same as one that will read, and [without `close_notify` Dalli marked the gateway as down](a-stopping-gateway-drops-writes.md). So the gateway sends it, and reports the loss.

**The peer.** An idle TLS client sent 300 quiet sets at 40 Mbit/s once it had been hung up on, and closed. In 3 of 3 runs memcached 1.6.18 lost the one write that was sent with no error, and exited with 0. The gateway lost 276 of 300, and exited with 1.

**Test.** `quiet_tls_writes_that_begin_after_a_hang_up_pass_no_fence_and_their_loss_fails_a_stop`.

**What a client can do.** End quiet writes with a fence, and read its reply.
