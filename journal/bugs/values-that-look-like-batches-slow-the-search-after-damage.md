# Values that look like batches slow the search after damage

**How it showed.** A client stored twelve values of 1 MB, each a row of headers of long batches. The log was damaged before them, and the real server's next start took 46 s. Nothing was lost.

**Who found it.** A tester of the fixes in the disk layer.

**Cause.** After damage, sound batches are searched for byte by byte. Each thing that looks like a header costs a checksum of all that it claims, so the time grows with the square of such values' size.

**Fix.** A start no longer searches for the folder's identity if it has one already, or would not believe what it found. That ended the case above, and left the search to exports and some other starts.

The search is now linear. A CRC of any part of a file follows from those of two prefixes, so a candidate costs the same whatever length it claims (`disk/search.rs`). The log's tallies are located once, and looked up by place.
A secret in each batch's header would also have done it, but only for new files, and the library owns the header. To give up after some amount of work would pass over sound writes, which may be the last copies.

**Test.** `the_search_after_damage_is_as_quick_on_values_that_look_like_batches`, `the_checksum_of_any_part_follows_from_those_of_the_prefixes`.

**Cost.** A search keeps four bytes for each 64 of the file.
