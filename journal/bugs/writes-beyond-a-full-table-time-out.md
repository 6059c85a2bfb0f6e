# Writes that found their table full ended as timeouts

**How it showed.** Of 20,000 slow writes, about 3,550 of the 3,616 beyond their account ended as `Timeout`, although none had run.

**Who found it.** A model that tested real processes against the promises.

**Cause.** A session queues only eight refusals of attempts that have no record. When the others were probed, only the watermark knew of them, which cannot tell that a write never ran.

**Fix.** A session keeps a bit for each write that it has turned away, for at least its latest 8,000, and refuses it again. A longer queue of refusals would not have covered one that is lost.

**Test.** `every_write_that_finds_its_table_full_is_refused`, in which 2,360 timed out without the fix. It was not run again on real processes.

**Cost.** Up to about 4 KiB for a session that has had writes turned away. That they are refused, and do not wait, [is still open](servable-bursts-have-holes.md).
