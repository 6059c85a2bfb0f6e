# A flooded caller on slow cores did nothing but refuse

**How it showed.** `a_flooded_caller_holds_few_writes_and_ends_them_all` failed in 7 of 16 runs on a quiet machine, and in 2 of 6 with the code of `652b176`. Up to 3% of its writes ended late, the slowest after 410 ms.

**Who found it.** That test, by failing now and then.

**Cause.** A process keeps as many writers waiting as it could refuse at 15 µs each, and a flood fills each place again at once. Cores that are no faster than that spent all their time on refusals, 10 to 25 ms at a stretch.
Answers, timers and attempts then waited for those, several times for each write. To count the writers that pause as waiting too did not help.

**Fix.** A gate that has refused a writer over 4 ms late lets an eighth as many wait, for 100 ms. The rest are refused on the threads that offer them. In ten more runs at most 4 in 10,000 were late, and the slowest took 66 ms.

**Test.** `a_caller_that_was_late_with_its_refusals_keeps_fewer_writers_waiting_for_a_while`. The test that found it is unchanged.

**Cost.** Two more constants. For 100 ms after a stall that made a refusal late, a burst of more than about 180 writes beyond the gates' windows has the rest refused, with the default timeout. Otherwise that is 1,500.
