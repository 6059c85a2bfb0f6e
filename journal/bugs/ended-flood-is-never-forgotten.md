# A flood that had ended made the next one shed its neighbour

**How it showed.** In simulation, the calls to an overloaded service stopped altogether. A neighbour grew during 20 s of calm, and the next flood
cost it 99.6% of the pages that call both. Without the earlier flood it lost none.

**Who found it.** The review of `98c567c`.

**Cause.** Only a call could end an overload, so the host counted as overloaded throughout, and never learned the neighbour's usual use again.

**Fix.** An overload that no call has met for 250 ms no longer counts, which is as long as callers believe its cutoff.

**Test.** `a_flood_that_ended_long_ago_does_not_make_the_next_shed_a_neighbour`.

**Cost.** None is known. It was not measured on real cores.
