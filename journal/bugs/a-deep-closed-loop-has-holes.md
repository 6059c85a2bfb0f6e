# A closed loop whose pages queue for over half of their timeout has holes

This is open.

**How it showed.** In `narrow attached --open-pages 4`, 40 to 96% of pages had a hole, and about 100 a second were whole. Linked services made 495, with no holes.

**Who found it.** [The comparison of interfaces](../runs.md#other-interfaces), at `d977251f`.

**Cause.** It is not particular to attached services. A server takes a closed loop's queue for an overload, although that queue cannot grow. It then sheds calls (`Busy(Overloaded)`), and refuses others on a forecast
(`Busy(Deadline)`), mostly at 40 to 70% of their timeout. Hardly any time out.
By `is_too_much`, a few lost calls begin an overload, and a wait of over half of the timeout renews it at every test. What loses the first calls has not been traced.
[An earlier fix](callers-that-keep-a-long-queue-are-shed.md) stopped such a wait from beginning an overload, but not from renewing one.

The test shows that this is needless. It keeps twelve pages of 75 calls open on two floating cores, first with a timeout of 30 s and then with 1.5 times the median page's time. Of 480 pages, in four runs:

| | took longer than that, given 30 s | had holes, with that timeout |
|---|---|---|
| linked | 9, 2, 0, 9 | 120, 143, 268, 328 |
| attached | 1, 1, 1, 2 | 329, 194, 195, 413 |

An attached service gets there sooner, since each call costs two switches of thread. In the first two rows below, that is 11 to 15 µs more CPU beside a handler's 45. These are runs of `narrow`, of 2 s each with its timeout of 50 ms, at `5a81cfda`.
Other programs used the same CPUs throughout.

| the leaves' share of their CPUs | | whole pages a second | with holes, % | median, ms |
|---|---|---|---|---|
| 53 to 59% | linked, 4 open | 275, 281, 260 | 0, 0, 0 | 14 to 15 |
| | attached, 4 open | 242, 248, 206 | 0, 0, 0 | 16 to 19 |
| 31 to 35% | linked, 4 open | 123, 103, 126 | 7, 15, 8 | 29 to 33 |
| | attached, 4 open | 15, 89, 14 | 87, 38, 88 | 31 to 36 |
| 51 to 61% | linked, 8 open | 54, 69, 195 | 79, 71, 30 | 28 to 34 |

The share with holes can mislead. A closed loop follows a page that is refused at once with another: one run counted 11,335 pages, with a median of 0.18 ms.

**Not explained.** On quiet CPUs, that extra cost should leave four attached pages far under half of their timeout. The first runs were on a guest that had up to 19% steal at about that time, and none was repeated on a quiet one.

**Wrong guesses.**

- *It came with attached reads joining runs.* Without that, 87 of 243 and 13 of 326 pages had holes. With it, 34 of 271 and 12 of 286 had.
- *A floating host's workers share a CPU.* With each worker pinned beside its core, the second row was 243, 238 and 228, and the fourth 34, 50 and 4. Busy CPUs give the kernel little reason to move a thread, so this
  may yet matter on idle ones. Pinned on purpose to the other core's CPU, workers made the fourth row 7, 0 and 0.

**Fix.** None has been found. These were tried in `first_forecast`, in one run of the test each, which also logged its refusals:

| change | linked pages with holes | attached |
|---|---|---|
| None | 129 | 209 |
| A late forecast does not count as a loss | 175 | 246 |
| An overload forecasts by the least cost, as at other times | 150 | 110 |
| Both | 144 | 73 |

An overload began each time. A fix has to tell a queue that stands from one that grows. [Bursts that need over half of their timeout](servable-bursts-have-holes.md) may share the cause.

**Test.** `pages_that_queue_for_two_thirds_of_their_timeout_are_whole`.
