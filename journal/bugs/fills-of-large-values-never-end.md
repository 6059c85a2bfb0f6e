# Read copies of large values may never be filled on a slow link

**This is open.**

**How it shows.** Five idle servers had links of 300 Mbit/s, and 120 MB in values of 1 MB. Their copies should have been filled in 5 s. After 25 s, 9 to 15 of 40 served, and the servers had sent ten times the data. With values of 10 KB the fills took 6 s. At 1 Gbit/s they ended, but were begun up to twice over.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** By the code, a part of a fill is two chunks, and a chunk ends only after a whole value, so a part can have 2 MiB. A holder pays for 96 KiB as it asks, so its eight fills ask for 16 MiB almost together, and each call has 100 ms. A part that times out is asked for again. After 2 s with no part, the fill begins again from its first key.

**What is left to try.** Cut large chunks, as a voter's snapshot does, so that a part always has about 96 KiB. Holders of the last release would have to read such parts. That has not been tried.

**Test.** `the_parts_of_eight_fills_of_large_values_cross_a_slow_link_in_time` is expected to fail. It measures the parts of a simulated fill, and works out their time on the link.
