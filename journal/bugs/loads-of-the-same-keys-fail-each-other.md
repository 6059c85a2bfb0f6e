# Loads of the same keys fail each other

This is open. It came with [the rule for late writes](../rivals.md), and 0.2.0 skips such writes in silence.

**How it shows.** With no fault, two gateways each loaded the same keys with `noreply`. With round trips of 16 ms to the servers 0.5 to 4% of the writes failed, and with 30 ms 22 to 29%. With 8 ms none did.

**Who found it.** A model that wrote none of the code.

**Cause.** A load's writes queue in the gateway, behind a request, a stamp or a repeated attempt. One that waits for 40 ms longer than its rival has really been overtaken.

**The fix that failed.** A margin of 200 ms between loads [undid fenced writes](../rivals.md#wrong-guesses).

**A fix to try.** Read a load so slowly that no write queues for 40 ms.

**A load with no rival.** After a pause of 0.5 s of their gateway, eight connections failed 497,566 and 520,069 of 960,000 writes in two runs, on servers limited to 128 MiB. 0.2.0 failed none. What a connection's kernel may have held counts from the pause, and the load itself most likely pushes that base out of the shards' memory. No test shows this part.

**Test.** `two_loads_of_the_same_keys_fail_nothing_though_only_one_of_them_queues` is expected to fail.
