# Few large pages are whole in an overload

**How it showed.** Of pages that each take half of their timeout, 8 to 33% of the capacity is whole on real cores, and about 60% in simulation.

**Who found it.** The author of [the fix that has them shed](large-pages-hide-an-overload.md), while running a tester's script again.

**Cause.** A cutoff takes pages at random times, and two of these that come together cannot both be in time. What else is lost on real cores was not found.

**Fix.** In an overload, a page that would run out of time behind the queue is [shed whole as it comes](../levels.md). Real cores have not been measured again.

**Test.** `an_overload_by_large_pages_leaves_four_fifths_of_those_that_could_be_whole`.

**Cost.** One more count for each page and service.
