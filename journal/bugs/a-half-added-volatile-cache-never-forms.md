# A volatile cache that was added as two servers restarted never formed

**How it showed.** Each further `oncue cache add` waited for a minute, and advised running it again.

**Who found it.** The first whole run of [the recorder that mixes the features](../mixed-recorder.md).

**Cause.** One replica still had its log, so the command did not begin the shard again. Two had none, so it did not count as formed either. A volatile shard gets out of that state by itself, but only once the map names its epoch.

**Fix.** A volatile shard has formed once any of its replicas has a log. [The earlier fix](an-interrupted-volatile-cache-cannot-be-added.md) covers the case in which none has.

**What was rejected.** Having the command begin the shard again beside a log. It cannot tell that state from a shard that is just forming.

**Test.** `a_half_added_volatile_cache_that_only_one_server_remembers_can_be_added_again`.

**Cost.** None.
