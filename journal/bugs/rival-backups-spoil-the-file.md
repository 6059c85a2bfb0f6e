# Two backups to one file left no whole one

**How it showed.** The quicker said "saved", but had put the unfinished draft of the other in place.

**Who found it.** An independent model's test.

**Cause.** Both drafts had one name, and the lock was looked at long before it was taken.

**Fix.** Each writer of a backup, secret, credential or map makes a draft with a random name, locks it, and only then looks for others. It fails if one is locked, and deletes those that are not.

**What was rejected.** Letting both finish: the slower would replace a backup with an older one.

**Test.** `a_named_file_spares_its_neighbour_and_refuses_a_second_writer`.

**Cost.** Two that start in the same instant may both fail. Each write lists its folder.
