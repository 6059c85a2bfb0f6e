# Some bursts that could be served have holes

This is open.

**How it showed.** Of random bursts that an ideal scheduler would finish in 70% of their timeout, 6% have a hole in simulation, and 29% on real floating cores.

**Who found it.** The review of `98c567c`.

**Cause.** The worst mix handlers of milliseconds with a service that needs the whole link. [An earlier page](../bursts.md) has the causes, and what was tried then.

**Fix.** None has been found. These were tried since, each alone, on the 1,800 simulated rounds of 600 seeds. 118 of those have a hole, and 110 had before [deferred requests were barred](a-rush-times-out-whole.md).

| change | rounds with a hole |
|---|---|
| Deferred requests may use all of the link once nothing new has come for 1 ms | 109 |
| They are then granted twice their transfer time ahead | 111 |
| They then fill the queue to 375 or 750 µs | 126, 120 |
| No time is kept for a refusal outside an overload, since a barred call needs none | 109 |
| Only half of a method's cost is kept for its run | 115 |
| Outside an overload a forecast is halved or ignored when a request comes, or ignored when it is judged again | 117, 118, 115 |
| A lane grants although it has just been behind with its socket | 115 |
| No probation; an unsent call waits until nearly its deadline; no probe of a barred request carries bytes | 117, 118, 120 |
| The five best that keep the promise of a prompt refusal, together | 97 |
| Those, and no refusal on a forecast | 88 |
| A request may wait 4 or 16 ms for a core, and not 1 | 87, 79 |

So no one rule is to blame: two thirds of the holes stay even without the limit of 1 ms. The best set that keeps our promises gains about one round in a hundred, and spends margins that protect an incast and an overload
on real cores, where it has not been measured. It is not shipped.

A later attempt went at the worst kind, by ordering the link's work and the cores' as one would two machines in a row. It began from 115 rounds, since a large request's probes [no longer carry its prefix](a-hopeless-call-is-refused-late.md).

| change | rounds with a hole |
|---|---|
| Of the services' deferred requests, the one with the most bytes for its cost is granted first; or the one with the fewest | 116, 115 |
| Grants to long handlers are paced while a service that needs the link has requests in line | 111 |

Changes that should not matter move the count by as much, so neither is shipped.

**A full table makes holes too.** A lane takes 16,384 unfinished calls to one service. That was for each caller, and is for each machine since [a hung service failed its neighbours](hung-service-fails-its-neighbours.md).
Two callers on one machine each sent 10,000 calls to one lane, which needed 2 s of their 15, and 3,556 were not answered. On different lanes all were. A caller would have to hold back what its server has no record for, which has not been tried.

**Test.** `every_burst_that_could_be_served_is_whole` and `the_patient_bursts_of_two_callers_on_one_machine_are_served`.

**Tried since, for the full table.** The server treated a call that had no record, and over 2 s left, as lost, so that its caller would send it again. That left 397 unanswered in place of 3,585.
It also failed `endless_attempts` and `an_attempt_that_was_refused_a_record_does_not_run_once_there_is_room`, which want a refusal, and is not shipped.
