# A flood of background pages costs some normal ones

This is open.

**How it shows.** Two real servers of one core can serve about 760 pages a second, each of 20 calls of 100 µs. They are offered 1,500 background, 400 normal and 100 critical ones, at random times.
All of the last two would fit. But from 0.2 to 8% of the normal pages have a refused call, while some background pages are still served.

**Who found it.** [The audit](../verdicts.md), in its first check of the classes on real processes.

**Cause.** A cutoff takes pages at random, and each of these is a millisecond's work for a server. So those that pass it can come close together, and the queue that they make also counts against normal pages.

**Fix.** In part: each class now leaves the end of the line to those above it, and normal pages are spared some of the queue's term. Before that, 15% of normal pages failed, and up to 15% of critical ones.
In simulation 2.4% of normal pages still fail, and no critical one.

**Test.** `a_flood_of_background_pages_costs_hardly_any_normal_ones`.

**Tried since.** A trace shows that the normal pages which fail are refused as they come, in groups, when the wait passes half of their timeout. They and the critical ones use 70% of the core, so by chance alone it often does.

| normal pages may wait for three quarters of their timeout | normal pages whole | critical |
|---|---|---|
| never, as it ships | 98.3% | 100% |
| unless their level is over its slack | 97.6% | 100% |
| unless the cutoff sheds some of them | 98.1% | 99.5% |

Deferred requests were then granted by class, so that no class need leave room in the line for those above it. These are three seeds each, and none is shipped. The best is on the test's limit, and most others cost critical pages.

| normal pages may wait for | granted | normal pages whole, % | critical, at worst |
|---|---|---|---|
| half of their timeout, as it ships | by age | 97.8 to 98.8 | 100 |
| three quarters | critical first | 98.4 to 99.1 | 99.5 |
| three quarters | critical first, and background last | 98.8 to 99.4 | 100 |
| as long as they can still be served | the same | 98.5 to 99.6 | 99.5 |

**A later attempt** is in the commit "Try sparing normal pages in a flood of background ones", and is not shipped. Once normal pages may wait longer, most that fail are shed by the cutoff: their level wanders over its slack, since it is also charged for working the queue off.
So the controller kept a mean of what normal and critical pages would bring with no cutoff. While that was under 0.9 of the capacity, they had no level and no term for the queue, and could wait for as long as left them time for their own work.

These are twenty seeds each, as the mean and the worst. The last column counts the seeds of ten in which callers that pause for 50 ms keep an overload up past its retest, as in `callers_that_pause_before_they_try_again_do_not_keep_an_overload_up`.

| deferred requests are granted | normal pages whole, % | critical, at worst | kept up |
|---|---|---|---|
| by age, with nobody spared, as it ships | 98.1, 96.9 | 100 | 0 |
| by age | 99.5, 98.6 | 98.4 | 0 |
| by age, and normal pages wait for 0.7 of their timeout | 99.4, 98.8 | 99.4 | 0 |
| critical first | 99.1, 97.0 | 99.4 | 0 |
| critical first, and background as if a quarter of its timeout younger | 99.3, 98.1 | 100 | 0 |
| critical first and background last, only while normal pages are spared, as in that commit | 99.4, 97.6 | 99.4 | fails that test |
| the same throughout an overload | 99.6, 99.0 | 100 | 5 |

All but the first pass the marked test on its own seed, and only the last on every seed. Its order alone keeps the overload up in 7 of ten. Our guess is that background requests which were let in are then passed until they are lost, and that the retest takes those losses for a lasting overload.
A trace of a like variant found no normal page shed by a caller. What fails is a clump that is longer than the timeout allows. To refuse a background request as shed once a normal one passes it has not been tried.
