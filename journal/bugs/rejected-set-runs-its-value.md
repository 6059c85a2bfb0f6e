# The value of a rejected `set` ran as commands

**How it showed.** `set my key 0 0 9`, with the value `flush_all`, emptied the store. So did an empty key, one word too many, `ms my key 9`, and a length that was too small.

**Who found it.** The review of `98c567c`.

**Cause.** The parser skipped a rejected value only if the line had the right number of words and a number in the length's place. Otherwise it went on with the next line,
which was the value. After a value that did not end where it should, it skipped one line, and took the rest for commands.

**Fix.** The parser goes on only where the end of the value is certain: the line has its command's shape, and a line end stands where the length says. In `ms page 2 13` the key's second
word passes for a length, so a flag must start with a letter. In every other case the error is sent, with `noreply` too, and the connection is closed.
That goes for `SET`, and for `set` with a tab after it, whose values still ran at first.

**Test.** `no_value_runs_after_a_line_that_hides_or_misstates_its_length`. Two cases moved there from `no_part_of_a_rejected_request_runs_and_the_next_one_does`, which had required that the
next line run. `bad_meta_commands_get_the_errors_that_memcached_gives` compares the same replies as before, and now also requires the close after four of them.

**Cost.** Such a client loses its connection, where memcached would keep it.
