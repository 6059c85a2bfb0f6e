# A pipeline waited a timeout for each dead shard

**How it showed.** With a timeout of 400 ms and no server answering, 300 `get`s of 300 keys took 2.4 s, and 50 pairs of `set` and `get` 5.6 s. With the defaults and two of three servers
dead, a steady stream fell 22 s behind, and requests for healthy shards waited in it too. A live shard that had stalled once was refused for the next 32 KiB.

**Who found it.** The review of `98c567c`.

**Cause.** A connection learned of a dead shard only by waiting for it, and forgot after 32 KiB. It stops reading while a request waits, so each timeout found only the shards of the next 128 bytes.

**Fix.** Once a request has held up the reading for half of its time, the gateway probes every shard that it has not heard from since, with a write that changes nothing. That also finds a shard which has
stopped while its servers answer. When the request fails, those behind it are `busy` at once if their shard's probe is overdue. Probes go on while that is asked, so the mark ends with the fault.
A connection that has not waited still tries every request, so a failover costs it no more than before. Refusing at half of the time was rejected, since it would fail pipelines that outlast a stall today.

**Test.** `a_pipeline_waits_once_however_many_of_its_shards_are_dead`. The three pipelines above now take 401 to 405 ms.

**Cost.** While a pipeline is held up, a gateway makes up to 2,000 writes a second of its own, and one at a time to each silent shard.
