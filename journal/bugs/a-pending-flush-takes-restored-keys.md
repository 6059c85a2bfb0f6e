# A pending flush takes restored keys

**How it showed.** An empty cache had a delayed `flush_all` to come. A restore without `--replace` succeeded, and its keys then went.

**Cause.** Only `--replace` sent a flush, which replaces any that is pending.

**Fix.** Every restore begins with a flush that never comes due. That also tries its rights on every cache before it empties any.

**Test.** `a_flush_that_was_pending_takes_no_restored_keys`.
