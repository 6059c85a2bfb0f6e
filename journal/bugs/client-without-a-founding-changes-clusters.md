# A client whose map named no founding was answered by the former cluster

**How it showed.** A client had the map from before the founding, and saved a key. The servers of a former cluster, founded from the same map and now in its second
epoch, then came back at those addresses. The client read the former cluster's value.

**Who found it.** Not recorded.

**Cause.** Its requests named no founding, and a position of an earlier epoch passes.

**Fix.** A client that names no founding is told it, and keeps to the first that answers it, shard by shard. Until then it has nothing to tell two apart by,
so only the founded map protects a client's first call.

**Test.** `a_client_whose_map_names_no_founding_keeps_to_the_one_that_answered_it`.

**Cost.** Such a client's first read of a shard takes one more call. The time was not measured.
