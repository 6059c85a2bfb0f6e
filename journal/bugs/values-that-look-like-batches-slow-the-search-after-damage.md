# Values that look like batches slow the search after damage

**How it showed.** A client stored twelve values of 1 MB, each a row of headers of long batches. The log was damaged before them, and the real server's next start took 46 s. Nothing was lost.

**Who found it.** A tester of the fixes in the disk layer.

**Cause.** After damage, sound batches are searched for byte by byte. Each thing that looks like a header costs a checksum of all that it claims, so the time grows with the square of such values' size.

**Fix.** **It is open in part.** A start no longer searches for the folder's identity if it has one already, or would not believe what it found. That ends the case above.
The search is still made by an export, by a start whose last `.rewrite` file is damaged or torn, and by one whose identity lies after the damage. To give up after some amount of work would pass over sound writes, which may be the last copies, so that was not done.

**Test.** `the_search_after_damage_is_as_quick_on_values_that_look_like_batches`, which is expected to fail.

**Cost.** None yet.
