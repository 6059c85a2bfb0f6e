# One impatient caller gets a sound attached service detached

**How it showed.** A read in Python needed 200 ms of CPU, and its caller gave it the default 20. A second later the service was detached, and another caller's ten writes failed with 6 s left.

**Who found it.** A model that tested the connectors of `d64d0235`.

**Cause.** A handler that was past its deadline got 200 µs in every 4 ms, even on an idle host, while the hang limit counted all of the time. So 50 ms of work passed for a hang.

**Fix, in part.** It runs on as before for the first sixth of the hang limit. With the default limit it thus gets about 200 ms of CPU in all.

**What failed.** With no slow turns at all, any handler that needs under a second finishes. But one that spins then kept an idle core for 950 ms, and `an_attached_handler_spins_for_ever` allows a quarter of that. Counting only the handler's turns against the limit would keep one that spins for 20 s, where one is promised. The host cannot tell the two kinds apart, so the rest is open.

**Seen once, and perhaps related.** At a load of about 300, an attached service whose handlers take 5 µs exited with "a handler does not return". It had taken over from an older process 5 s before, and its host was being restarted. It did not happen again in 70 restarts of the host and 18 pauses, so it has no test, and whether `0d5881fc` does the same is unknown. A guess is that a worker, once its weight had been lowered, got no CPU within the hang limit.

**Tests.** `a_handler_that_is_past_its_deadline_gets_the_time_to_finish`, and the marked `a_handler_that_needs_half_of_the_hang_limit_gets_the_time_to_finish`.

**Cost.** A handler that spins for ever can use four times as much CPU before it is detached.
