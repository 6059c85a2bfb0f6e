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
