# Higher classes lost pages while lower ones were served

**How it showed.** Two real servers of one core were offered pages of twenty calls at random times, at nearly three times their capacity. 15% of critical pages had holes, though they needed an eighth of it.
With another mix, 15% of normal pages failed while 21% of background ones were served.

**Who found it.** An independent audit. The tests of classes had only single calls, at even gaps.

**Cause.** Every class waited in one line, which the lower ones could fill up to their timeout. And chance alone raised the level of normal pages past its slack, however many background ones were still taken.

**Fix.** In an overload a background page may join a line of an eighth of its timeout, and a normal one of half. Normal pages also get more slack, by up to 1, as far as the background's level is above theirs and can still rise.
These are the percent of whole pages on one simulated core, at twice its capacity:

| | background | normal | critical, beside mostly normal pages |
|---|---|---|---|
| before | 28 | 87.6 | 99.4 |
| shorter lines | 21 | 90.5 | 100 |
| and the slack | 17 | 97.6 | 100 |

On the real servers, sharing a busy machine, 99.3 to 100% of critical pages are now whole. In the second mix 92 and 93% of normal ones are, and 8 and 9% of background ones.

We first let critical pages pass the line, in `4e209cb4`, and then only in an overload, in `85930cd5`. Both made holes in the pages that were passed, and failed older tests.

**Test.** `the_line_of_an_overload_has_room_for_the_pages_of_higher_classes`.

**Cost.** In that mix, a twelfth fewer pages are whole in all. A few normal pages are still shed when they come close together.
