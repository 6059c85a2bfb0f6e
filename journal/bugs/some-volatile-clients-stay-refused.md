# Some clients stay refused once a volatile shard has lost its folders

This is open. It is what is left of [the readers that stayed refused](a-volatile-shards-readers-stay-refused.md).

**How it showed.** A client knows a later epoch than its shard, whose servers have lost their folders. It is refused until it restarts if no such client may write, or if that epoch's number is over 65,535.

**Who found it.** Both were stated limits, which a model that read the journal listed as bugs.

**Cause.** Only a write makes a shard begin again, and a request names its epoch in 16 bits.

**What was weighed.** None of these was built.

| option | why not |
|---|---|
| A reader forgets its epoch after many refusals | It cannot tell a shard that has forgotten from replicas that are behind, so it could read a deleted value. |
| A read makes the shard begin again | The right to read would be enough to empty a cache, and to use up its epochs. |
| The number is taken from a write's position | Positions also come from tokens, so a forged one could do the same. |
| Servers sign each epoch, and clients show that | It would mend both, but needs a new wire format and a key that outlives the folders. |

**Tests.** `a_client_with_no_right_to_write_is_served_by_a_shard_that_has_forgotten_its_epoch` and `a_client_is_served_by_a_shard_that_has_forgotten_an_epoch_of_over_16_bits` are expected to fail.
