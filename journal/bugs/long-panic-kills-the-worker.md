# A panic with a long message detaches its service

**How it showed.** A panic's message of over 9 MiB killed its worker, and the service's other open writes failed.

**Who found it.** The review of `98c567c`.

**Cause.** The message went into the answer whole, and did not fit in a seat.

**Fix.** It is cut to 4 KiB, for linked services too.

**Test.** `a_panic_with_a_long_message_fails_only_its_own_call`.

**Cost.** A caller sees only the start of a long message.
