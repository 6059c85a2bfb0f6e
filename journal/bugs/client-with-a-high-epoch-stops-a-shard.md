# One client with a high epoch stopped a shard for good

**How it showed.** A client whose map named epoch 65,535 sent one write. Every replica that it reached stopped, also after a restart, and
`shard trust` said that the shard had used up its epochs.

**Who found it.** The review of `98c567c`.

**Cause.** A replica took a client's epoch as it takes a map's or a peer's, and saved it.

**Fix.** A client's word refuses that client, and changes nothing in the replica. Maps, peers and witnesses still stop a replica that was overruled.

**Test.** `a_client_with_the_highest_epoch_is_refused_and_stops_no_shard`.

**Cost.** An overruled pair that never stopped is no longer stopped by a client's write. It refuses that client, and goes on for those that know no
better until a map, a peer or a witness reaches it.
