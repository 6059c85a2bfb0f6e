# An oversized `noreply` write is not counted

**How it showed.** In a volatile cache it left `failed_noreply` at zero, and nothing in the log.

**Who found it.** An independent model's test.

**Cause.** A delete takes its place there, and only that one's outcome was counted.

**Fix.** It is counted and logged when it starts. Its connection stays open, since no later reply can show the old value, and a close would lose the writes behind it.

**Test.** `caches_are_added_with_no_restart_and_each_keeps_to_its_own_quota`.

**Cost.** None.
