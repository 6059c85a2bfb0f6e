# A stream was refused although the last one had ended

**How it showed.** A caller opens one stream after another at a service that allows one. At times the next ended as `TooMany`. That was 1 of 5 runs beside the other tests, and 16 of 400 runs with 40 at once on 32 CPUs.

**Who found it.** A repeat of the tests that keep real time.

**Cause.** A place is freed before its stream's end is sent, so only a second run of an opening can hold one. An opening soon counts as a brief read, of which a host keeps nothing. So when its answer was late, the caller's probe ran it again, and [that took a place of its own](a-lost-answer-keeps-a-streams-place.md).

The failure by chance did not come back in 1,000 runs on a later day, with crowded CPUs or with the whole process stopped. Losing every 47th answer shows the same refusal in 32 runs of 40.

**Fix.** The one for the lost answer. It also covers a repeat that runs beside the first, or after the stream has ended.

**Test.** `one_place_serves_stream_after_stream_while_answers_are_lost`, which passed 40 of 40 with the fix. `a_stream_that_has_ended_has_left_its_place_to_the_next` is no longer marked.
