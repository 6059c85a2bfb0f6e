# A repeated step of a rotation keeps the leaked key

**How it showed.** `oncue secret switch`, run twice, went back to the old key. `retire` then dropped the new one, as it also did with no `switch` at all. Each exited with 0.

**Who found it.** Not recorded.

**Cause.** The file held two keys in order, and nothing that said which was the new one.

**Fix.** A comment in the file says that the switch has been made. A second `switch` changes nothing, and `retire` is refused before the first. `rotate` finishes a rotation that was interrupted, and then makes its own.

**Test.** `a_step_that_is_repeated_or_left_out_never_keeps_the_old_key`.

**Cost.** A rotation that has begun can only be finished, and not taken back. `rotate` takes 1.5 s more after an interruption.
