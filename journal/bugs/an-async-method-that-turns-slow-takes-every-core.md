# An async method that turns slow takes its neighbour's core

**How it showed.** A handler that awaits and then computes went from 1 µs to 20 ms. A neighbour that was guaranteed one of the two cores lost 2,045 to 5,106 of its 10,000 calls, within three seconds.

**Who found it.** A tester who attacked [the fix for methods that turn slow](method-that-turns-slow-takes-every-core.md), on real processes.

**Cause.** Four long turns in a row hold a method back, and the short turn before each `await` starts that count again. Only the mean is left, which is slow to rise.

**Fix.** **It is open.** Raising the mean at once mended it, and had an idle host refuse cheap calls. A count that a short turn only lowers is untried.

**Test.** `a_cheap_method_that_awaits_and_turns_slow_is_soon_known_to_be_long`, which is expected to fail.

**Cost.** None yet.
