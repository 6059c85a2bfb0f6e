# Loads of the same keys fail each other

This is open. It came with [the rule for late writes](../rivals.md), and 0.2.0 skips such writes in silence.

**How it shows.** With no fault, two gateways each loaded the same keys with `noreply`. With round trips of 16 ms to the servers 0.5 to 4% of the writes failed, and with 30 ms 22 to 29%. With 8 ms none did.

**Who found it.** A model that wrote none of the code.

**Cause.** A load's writes queue in the gateway, behind a request, a stamp or a repeated attempt. One that waits for 40 ms longer than its rival has really been overtaken.

**The fix that failed.** A margin of 200 ms between loads [undid fenced writes](../rivals.md#wrong-guesses).

**Fixes to try.** A write waits for its shard's request in flight, and one request in eight waits a further round trip for a stamp. A stamp in every answer would end the second wait, which should be enough below about 35 ms. Beyond that, a load would have to be read only while its shards' writers are idle. Neither has been built.

**A load with no rival** failed too after a pause, which has [a page of its own](a-late-load-outgrows-the-memory.md).

**Test.** `two_loads_of_the_same_keys_fail_nothing_though_only_one_of_them_queues` is expected to fail.
