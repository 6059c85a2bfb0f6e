# Rival touches all saw the old time to live

**How it showed.** Eight clients sent `mg k t T5000` at once, and up to eight saw the old time to live. On memcached exactly one does.

**Who found it.** The review of `98c567c`.

**Cause.** Such a request reads, and then writes on condition of the version. A touch keeps the version, so the time that was read could be out of date. `R` was judged by it too.

**Fix.** The write returns the time to live that it found, and the log judges `R`.

**Test.** `of_rival_touches_exactly_one_sees_the_old_time_to_live`. `edits_keep_their_conditions_and_their_marks` has two more steps.

**Cost.** The write and its reply have new encodings, on the wire and on disk.
