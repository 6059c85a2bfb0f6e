# One slow call got its neighbours refused

**How it showed.** With one slow call open, an idle server refused the same caller's 1,118th call for 60 KB, and nearly all after it. Of a
dropped page of 200 calls, 152 stayed in line.

**Who found it.** The review of `98c567c`.

**Cause.** The slow call held the floor down, and only responses over 64 KiB were cancelled, so the rest stayed until their deadlines. A
session kept only 48 cancellations.

**Fix.** Every attempt that ends behind an older one is named in the next send, and its record goes at once. No cancellation is dropped. If
one is lost, the server mentions the message again after a second, and the caller repeats it.

**Test.** `one_slow_call_gets_none_of_its_callers_others_refused`, `one_slow_call_has_no_other_refused`,
`responses_are_freed_as_they_arrive_although_an_older_call_is_open`, `dropped_calls_free_their_server_while_an_older_call_is_open` and
`a_cancellation_that_was_lost_is_asked_for_again`.

**Cost.** Nine bytes, in a datagram that is sent anyway, for each call that ends out of order.
