# Some bursts that could be served have holes

This is open.

**How it showed.** Of random bursts that an ideal scheduler would finish in 70% of their timeout, 6% have a hole in simulation, and 29% on real floating cores.

**Cause.** The worst mix handlers of milliseconds with a service that needs the whole link. [An earlier page](../bursts.md) has the causes, and what was tried.

**Fix.** Nothing more has been tried.

**Test.** `every_burst_that_could_be_served_is_whole`.
