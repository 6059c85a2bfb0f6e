# A delete is refused with the sets beside it

**How it showed.** At the memory limit, 20 of 20 deletes ran alone, and none behind two sets of the same connection.

**Who found it.** The review of `98c567c`.

**Cause.** A session sends its waiting writes as one request, which was refused whole unless all of them freed memory.

**Fix.** At the memory limit or on full disks, the leader has a mixed request split where its kind changes, as it does with one that is too heavy.

**Test.** `at_the_memory_limit_a_delete_is_parted_from_the_sets_beside_it`.

**Cost.** Two more round trips for each run of sets, and only at a limit. Not measured.
