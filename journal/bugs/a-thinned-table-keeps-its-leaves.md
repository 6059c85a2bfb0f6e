# A table keeps its leaves when most keys go

This is open.

**How it showed.** Of 100,000 keys, 95,000 were deleted. The trie's nodes alone then took 151 bytes for each of the rest. Quotas count 40.

**Who found it.** A model that tested `0be6ce6b`, by reading.

**Cause.** A leaf is freed only once it is empty.

**What could mend it.** Neither of these was built. Shrinking a leaf would not be enough, since the smallest has 64 bytes. Joining neighbours would be, but the walks that go on from a hash would have to allow for a leaf that now begins before it.

**Test.** `a_key_costs_at_most_100_bytes_once_most_others_are_deleted` is expected to fail.
