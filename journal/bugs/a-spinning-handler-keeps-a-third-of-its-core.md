# A handler that spins keeps a third of its core

This is open, and untraced.

**How it shows.** With a hang limit of 3 s, an attached handler that spins for ever used 1.04 to 1.09 s of CPU before it was detached, where a quarter of the time is allowed. That was so in every run on an idle machine, and `2228e3cb` did the same in two runs of two. Beside other tests, which share its CPU, it gets less, so the test usually passed.

**Who found it.** A whole run of the tests, which by mistake had the policy `SCHED_IDLE`. That raises the figure to about 1.45 s. Our first guess was that the policy was the whole cause, and it was wrong.

**Cause.** Not known. [The grace](an-impatient-caller-detaches-a-service.md) lasts 0.6 s, and the slow turns should add only 0.13 s. A guess is that a slow turn lasts well over its 200 µs, since the host must first take the CPU back from the worker. To space the turns by how long each really took is untried.

**Test.** The marked `a_handler_that_spins_for_ever_keeps_under_a_quarter_of_its_core` has the bound, unchanged. `an_attached_handler_spins_for_ever` keeps its other checks: the service is detached, comes back, and harms no neighbour's call.
