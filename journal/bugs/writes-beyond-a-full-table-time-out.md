# Writes that found their table full ended as timeouts

**How it showed.** Of 20,000 slow writes, about 3,550 of the 3,616 beyond their account ended as `Timeout`, although none had run.

**Who found it.** A model that tested real processes against the promises.

**Cause.** A session queued only eight refusals of attempts that have no record. When the others were probed, only the watermark knew of them, which cannot tell that a write never ran.

**Fix.** A session keeps a bit for each write that it has turned away, for at least its latest 8,000, and refuses it again. A longer queue of refusals would not have covered one that is lost.

**That alone was not enough**, although its test passed. A second model found that 1,477 and 1,824 still timed out on real processes, and 62 of a page of 100. A real lane reads many probes between two sends, and still answered eight.
So the refusals that are owed are now bits too, and go out in as many sends as they need. Reads get the same, unless their session has never named the server: a copy from a forged source still draws only eight.
On real processes all 3,616 are then refused, in two runs of two, and pages of 100 and 500 within 3 ms.

**Test.** `every_write_that_finds_its_table_full_is_refused`, in which 2,360 timed out without the first part. `a_page_that_finds_its_table_full_is_refused_at_once_although_it_is_read_in_one_go` had 8 refusals of 100 without the second.

**Cost.** Up to about 8 KiB for a session that has had writes turned away. That they are refused, and do not wait, [is still open](servable-bursts-have-holes.md).
