# An unreadable block in `stamp` ended the server at every start

**How it showed.** Only deleting the file helped.

**Who found it.** An independent model's test, on real processes.

**Cause.** The stamp is written in place, so the kernel first reads its block, and the write fails.

**Fix.** A stamp that cannot be read is emptied first. It said nothing before, and says nothing then.

**Test.** `an_unreadable_stamp_gives_up_its_block`.

**Cost.** None.
