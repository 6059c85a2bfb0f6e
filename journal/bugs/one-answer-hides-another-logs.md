# One answer hides the position of another, from another log

**How it showed.** By reading. For under a second a replica that is cut off still answers, while two whose disks went back unnoticed may answer too. A session with a call at each kept only the greater position.
Its later reads could then miss what it had seen, with no error.

**Who found it.** Not recorded.

**Cause.** An answer vouches for the position that its call carried, and not for one that came meanwhile.

**Fix.** If an answer is of another span than the session's position, the lesser of the two is kept until a replica has vouched for both, as for a token.
Two logs of one span, which only images of memory make, still [pass here](restored-images-pass-once-their-fork-is-forgotten.md), as `of_two_answers_from_two_logs_of_one_span_neither_hides_the_other` shows.
To a client they look like any two answers of one log, so telling them apart would take a further call for nearly every two that overlap.

**Test.** `of_two_answers_that_may_be_of_two_logs_neither_hides_the_other`. It has not been shown on real servers.

**Cost.** A read remembers nothing of what it carried, so after each change of span a session's next read of that shard takes one more call. Until then its token has both positions, and the 4,096 spans for which it may be idle count from the older. Not measured.
