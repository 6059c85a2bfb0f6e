# A refusal outlived its record

**How it showed.** Both fuzzers of the protocol found a record and its session still held, minutes after everyone had gone.

**Who found it.** The review of `98c567c`.

**Cause.** A refusal's timer was set from the timeout that its caller named, which a broken one can make 71 minutes.

**Fix.** No timer of a request is later than the end of its record.

**Test.** `a_timeout_beyond_the_longest_keeps_no_refusal_for_longer`, and the two inputs in `fuzz/inputs`.

**Cost.** None.
