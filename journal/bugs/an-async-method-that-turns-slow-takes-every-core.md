# An async method that turns slow took its neighbour's core

**How it showed.** A handler that awaits and then computes went from 1 µs to 20 ms. A neighbour that was guaranteed one of the two cores lost 2,045 to 5,106 of its 10,000 calls, within three seconds.

**Who found it.** A tester who attacked [the fix for methods that turn slow](method-that-turns-slow-takes-every-core.md), on real processes.

**Cause.** Four long turns in a row held a method back, and the short turn before each `await` started that count again. Only the mean was left, which is slow to rise.

**Fix.** A task times its own turns, and the count goes by whole calls. It starts again only when a call ends whose turns were short on average. A long turn adds to it only if its call's turns are long on average so far,
so a handler that yields often is not held back for the stalls that it meets. A call of one turn counts as it did, and the mean and the forecasts are untouched.
A call with two long turns in a row is long too. Without that, a tester who attacked the fix had a handler await 100 times and then work for 20 turns of 2 ms, and its neighbour lost four times as many calls as before.

Raising the mean at once mended it too, and [had an idle host refuse cheap calls](slow-calls-raised-the-forecast-of-cheap-ones.md). A count that a short turn only lowers was not built: calls that start together have their short turns together, and would empty it.

The tester's case and two more, three runs each in turn, on a machine that lost 4 to 17% of its time. The slow service is offered 450 calls, of which its one core has time for 150:

| the handler | the neighbour's calls lost, before | now | slow calls answered, before | now |
|---|---|---|---|---|
| awaits, then works | 896 to 1,616 | 51 to 63 | 121 to 146 | 73 to 105 |
| works, then awaits | 1,662 to 4,393 | 54 to 75 | 132 to 188 | 114 to 119 |
| awaits twice, works, and awaits | 1,065 to 4,061 | 4 to 8 | 69 to 89 | 15 to 58 |

What is left is lost in the first second, as with [any method that turns slow](method-that-turns-slow-takes-every-core.md#the-first-long-run).

**Test.** `a_cheap_method_that_awaits_and_turns_slow_is_soon_known_to_be_long`, which now says which turns make a call, and looks after every turn from the fifth call on. `a_handler_that_yields_often_is_not_held_back_for_the_stalls_that_it_meets`
`a_handler_that_awaits_often_and_then_works_in_long_turns_is_held_back` and `each_turn_tells_of_those_before_it_and_whether_more_follow`.

**Cost.** The method that has turned slow answers fewer calls in its overload, as the table shows. It no longer has its neighbour's core, and until its mean has risen it takes calls that then time out.
A call with many short turns, whose long ones never come two in a row, is held back only by its mean. A method that four stalls have held back stays so until one of its calls ends. Each `await` that waits reads the clock twice more, which was not measured.
