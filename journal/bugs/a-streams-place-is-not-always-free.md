# A stream can be refused although the last one has ended

This is open, and untraced.

**How it shows.** A caller opens one stream after another at a service that allows one. At times the next ends as `TooMany`. That was 1 of 5 runs beside the other tests, and 16 of 400 runs with 40 at once on 32 CPUs.

**Who found it.** A repeat of the tests that keep real time.

**Cause.** Not known. A stall may have an opening run twice, so that [the first keeps the place](a-lost-answer-keeps-a-streams-place.md). 0.2.0 was not run beside it, so the changes to [streams under load](../streams-under-load.md) may have brought it.

**Test.** `a_stream_that_has_ended_has_left_its_place_to_the_next` was an ordinary test, and is now marked. Its assertion is unchanged.
