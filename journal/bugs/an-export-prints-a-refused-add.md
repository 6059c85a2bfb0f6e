# An export printed an `add` that was refused

**How it showed.** A snapshot had lost its start. The export printed the values of 100 refused `add`s, after the right ones, which they would replace when loaded. It failed, but said only that keys might be missing or out of date.

**Who found it.** A model that tested other fixes on real processes.

**Cause.** The log has requests, and not their outcomes. An export runs those after a loss on whatever is left. So `append` and `incr` can also make values that never were, and `replace` and `cas` can store refused ones.

**What was tried and undone.** A salvaged value stood unless the log set, deleted, touched or flushed its key. The first case then printed none of its 100. But another model showed that the flush or delete can itself be in the lost part: the export then dropped 40 saved `add`s, and printed only the erased values. To print both loses less.

**What was built and taken out.** After a loss, a write that depends on its key ran only if that key had since been set or deleted, and a flag ran the others. That printed no refused value in its test. But one rotten batch then hid every later `add` of a new key: all five tests of upgrades lost 12 saved keys that the release before prints from the same damaged log. The lost part may or may not have had the key, and the rest looks the same, so any rule either prints a refused value or drops a saved one.

**Fix.** The two earlier tries each had one output, and so had to choose between a wrong value and a lost one. There are now [two](../doubtful-values.md#an-export): the values that the cache surely held, and a second file for the rest. It needs no new format.

**Tests.** `a_damaged_log_gives_no_value_that_the_cache_never_had`, `a_refused_add_does_not_take_the_place_of_a_salvaged_value`, `the_values_whose_outcome_is_lost_go_to_a_second_file`, and the fuzzer `export`.

**Cost.** After one lost batch, every later `add` of a new key and every count is in the second file, though most are right. A damaged shard's log is run three times.
