# A full cache refuses counters

**How it showed.** `incr` of 50 got `out of memory`, while a `set` to 51 was stored. So did an `add` or a `replace` that could store nothing.

**Who found it.** A model that tested the gateway of `0be6ce6b`.

**Cause.** The leader compared lengths only for `set`, `replace` and `cas`.

**Fix.** `state/growth.rs` judges every kind of write by the length of its result.

The leader judges by applied entries, so a `delete` and a large `add` in one request would have passed the quota. A write whose condition fails is therefore taken only if its value would fit, or nothing can run before it.

**Test.** `at_the_memory_limit_a_write_is_judged_by_what_it_would_add`.

**Cost.** None below the limit. At it, a long `add` of a present key is still refused while another write is under way.
