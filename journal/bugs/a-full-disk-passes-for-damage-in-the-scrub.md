# The scrub takes a sound log on a full disk for damaged

**How it showed.** When a write finds no room, the library begins the next file. If that fails too, it stays in the old one, and the scrub could then call that damaged, and rebuild the log. Nothing was lost, but a copy went to `damaged/` and the disk was blamed.
With writes tried again without a pause on a full tmpfs or ext4, 27 of 34,656 passes did so. At the server's own pace none of 200,000 did.

**Who found it.** A reader of the disk layer. The author found the second way while reproducing it.

**Cause.** There were two. A failed write leaves the start of its batch for a moment, and both of the scrub's looks could meet one at the same place.
And the scrub took the last file that was not empty for the open one. A next file that got its length and no header made the zeros in the real one look like damage. That was only laid out by hand: tmpfs and ext4 left the file empty.

**Fix.** The scrub asks the library which file is open. Between its two looks it measures that file while no write is under way, and what has been cut off again is no damage.

**Test.** `a_write_that_finds_no_room_again_and_again_is_no_damage_to_the_scrub`, `a_next_file_that_a_full_disk_left_without_a_header_is_no_damage_to_the_scrub`.

**Cost.** Writes wait for one `stat` when the scrub has met a batch that is not whole.
