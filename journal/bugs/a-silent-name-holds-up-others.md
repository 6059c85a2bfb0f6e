# A silent DNS name held up others

**How it showed.** Of 48 names, two got no answer. A third's change took 16 to 17 s, and over 500 reads failed. 3 runs of 3.

**Who found it.** A model that tested the transport, and had not written the names.

**Cause.** Each of 16 threads had a fixed share of the names, and asked for them in a row.

**Fix.** The threads share one queue, and 16 more start every 25 ms while names wait in it, up to [a bound](a-dns-outage-uses-up-descriptors.md).

**An option that was turned down.** A thread for each name would open a large fleet's sockets all at once, every second.

**Test.** `silent_names_hold_up_no_other`.

**Cost.** More threads while DNS is slow. 64 silent names of one service still hold up the rest, or as few as 16 if other services' are silent too.
