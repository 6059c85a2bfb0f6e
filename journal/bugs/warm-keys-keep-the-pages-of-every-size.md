# Warm keys keep the pages of every size

**How it showed.** A volatile cache with a quota of 128 MiB took 506 after its values had had four sizes in turn.

**Cause and fix.** See [memory](../memory.md).

**Test.** `a_few_warm_keys_do_not_keep_the_memory_of_each_size_that_values_have_had`.
