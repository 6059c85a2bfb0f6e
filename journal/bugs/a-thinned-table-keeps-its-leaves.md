# A table kept its leaves when most keys went

**How it showed.** Of 100,000 keys, 95,000 were deleted. The trie's nodes alone then took 151 bytes for each of the rest. Quotas count 40.

**Who found it.** A model that tested `0be6ce6b`, by reading.

**Cause.** A leaf was freed only once it was empty.

**Fix.** A removal shrinks a leaf that is under a third full, joins the halves of a split once they have 12 keys or fewer, and replaces a branch of one child with that child. Shrinking alone would not do, since the smallest leaf has 64 bytes.

A walk that goes on from a hash may now find a leaf that begins before it. A backup's scan and a snapshot walk a clone, which never changes. Eviction and the closing of holes walk the live table, and may look at a few items twice, which does no harm.

**Test.** `a_key_costs_at_most_100_bytes_once_most_others_are_deleted`. `matches_a_map_and_clones_never_change` also thins its table.

**Cost.** A removal counts the keys of a neighbouring leaf. It was not timed.
