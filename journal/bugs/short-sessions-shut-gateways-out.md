# Short sessions shut gateways out

**How it showed.** A program made 14,000 writes a second to one shard, each in a new session. All were saved, and every write through a gateway was `busy`.

**Who found it.** Two models that tested `0be6ce6b`.

**Cause.** Once its table of results was half full, of whatever clients, a leader refused every request that lived over 3 s. A gateway's live for 63 s.

**Fix.** Records are counted by how long they last: 3 s, 63 s, or longer. The longest get half of the table, and gateways' half of what those leave. A client that has such a record keeps it.
With one count for both long kinds, clients of `0be6ce6b` would still have kept gateways out [after a new epoch](a-new-epoch-shuts-writers-out.md).

**Test.** `neither_brief_clients_nor_endless_ones_keep_a_gateway_out`.

**Cost.** A record notes its kind. Not measured.
