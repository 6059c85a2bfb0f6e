# Short segments leave less room than was promised

**How it showed.** Each side sent 600 messages of 100 bytes, a millisecond apart, before it read. Both stayed in `send`, though 64 KiB are to fit unread.

**Who found it.** A model that wrote none of the code found it.

**Cause.** Each segment costs 256 bytes of its reader's 32 KiB.

**Fix.** The writer's buffer makes up for that cost.

**Test.** `the_first_64_kib_fit_unread_however_short_their_segments_are`.

**Cost.** A writer that is held up may keep 32 KiB more.
