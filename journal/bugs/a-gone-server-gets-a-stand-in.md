# `add` gives a server that is gone another address

**How it showed.** By reading. The new machine would answer under the name of one that may only be cut off, and so end every wait for that one, with no drain.

**Who found it.** A model that designed the rules for whom a shard must wait.

**Cause.** The check against a reused name applied only to servers that take shards.

**Fix.** It applies to every server that no operator has released.

**Test.** `a_server_that_is_gone_gets_a_new_address_only_after_a_drain`.

**Cost.** Such a server must be drained first.
