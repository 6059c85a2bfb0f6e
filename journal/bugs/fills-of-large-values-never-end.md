# Read copies of large values may never be filled on a slow link

**How it shows.** Five idle servers had links of 300 Mbit/s, and 120 MB in values of 1 MB. Their copies should have been filled in 5 s. After 25 s, 9 to 15 of 40 served, and the servers had sent ten times the data. With values of 10 KB the fills took 6 s. At 1 Gbit/s they ended, but were begun up to twice over.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** By the code, a part of a fill is two chunks, and a chunk ends only after a whole value, so a part can have 2 MiB. A holder pays for 96 KiB as it asks, so its eight fills ask for 16 MiB almost together, and each call has 100 ms. A part that times out is asked for again. After 2 s with no part, the fill begins again from its first key.

**Fix.** A part of over 144 KiB is cut at 96, and the holder joins the pieces. Its request says that it can, in a field that 0.2.0 ignores. A holder of that release still gets whole chunks.

A voter may now put a part off [for its link's sake](copies-fill-their-leaders-link.md). So a fill that has begun goes on for as long as its voter answers, and its holder pays only for what comes.

**Test.** `the_parts_of_eight_fills_of_large_values_cross_a_slow_link_in_time`. The case on real processes now ends in time too.

**Cost.** A large value is copied once more at its holder. A pull still brings a whole entry, so one of 1 MiB needs a link of 100 Mbit/s or more.
