# An export forgot a delayed `flush_all`

**How it showed.** Keys that a delayed `flush_all` was about to take were printed with their own expiry, or with none, so loading them kept them for good.

**Who found it.** A tester of the operator's tools, by reading the code. The author reproduced it with the test below.

**Cause.** The time of the flush is the shard's, and the export looked only at each key's.

**Fix.** Each key is given the earlier of the two.

**Test.** `an_export_gives_no_key_more_time_than_a_delayed_flush_leaves`.

**Cost.** None.
