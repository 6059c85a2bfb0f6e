# A caller that asks every shard mixes two divisions

**How it showed.** A caller summed over each of `shard_count()` shards while the service went from 32 to 64. Every call succeeded, and up to half of the keys were missing.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** `Hosts::shard` looked at the latest division each time, so shard 20 of 32 became shard 20 of 64.

**Fix.** `Hosts::shard` also takes the count that its caller means, and fails if that is no longer so.

**Test.** `a_caller_that_asks_every_shard_is_told_when_they_are_divided_anew`.

**Cost.** Programs that call it need the second argument, and start their round again when it fails.
