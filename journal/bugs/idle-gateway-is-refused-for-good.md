# A gateway that stood by was refused until it was restarted

**How it showed.** It was found by reading. A shard refuses a position from before its last 4,096 spans, and a follower that keeps failing opens one every ten
seconds. After half a day of that, a gateway that had left the shard alone would get only errors from it, although nothing was lost.

**Who found it.** Not recorded.

**Cause.** Only a call moved the gateway's position on.

**Fix.** A gateway reads one key of each shard every minute. A program's own session that is idle for that long, and an old token, are still refused.

**Test.** `an_idle_gateway_keeps_reading_from_every_shard`, against a stand-in for the store. No test runs a real gateway through 4,096 spans.

**Cost.** One read a minute for each shard and gateway. If a shard loses writes unnoticed, gateways that were idle on it now report that too.
