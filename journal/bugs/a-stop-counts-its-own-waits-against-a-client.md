# A stop counts its own waits against a client

**How it showed.** In an outage of 3 s, 60 clients each sent 500 `noreply` sets of 3,000 bytes and closed. A stop a second later lost 239 to 732, and exited with an error.

**Who found it.** A model that tested the gateway on real processes.

**Cause.** The second that a client has to finish ran on while the gateway left its input unread. The next moment at which the socket was empty then ended the connection.

**Fix.** Those waits are added to the client's time, up to a minute. The case lost none in 3 runs.

**Tests.** `a_stop_does_not_count_its_own_waits_for_room_against_a_client`.

**Cost.** A client that keeps sending faster than the store saves can put off a stop, or the reset that tells it of a dropped write, by up to a minute.
