# One impatient caller gets a sound attached service detached

**How it showed.** A read in Python needed 200 ms of CPU, and its caller gave it the default 20. A second later the service was detached, and another caller's ten writes failed with 6 s left.

**Who found it.** A model that tested the connectors of `d64d0235`.

**Cause.** A handler that was past its deadline got 200 µs in every 4 ms, even on an idle host, while the hang limit counted all of the time. So 50 ms of work passed for a hang.

**Fix.** The slow turns are gone. Such a handler runs within its service's share, as it did before its deadline. The saving had been false anyway: the handler holds its seat, so the service's other requests waited twenty times as long.
Counting only the handler's turns against the limit was rejected, since one that spins would then stay for 20 s.

**Test.** `a_handler_that_is_past_its_deadline_gets_the_time_to_finish`.

**Cost.** A handler that spins for ever uses its service's share until it is detached.
