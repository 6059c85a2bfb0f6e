# A silent DNS server holds up changes of the file of names

**How it showed.** With three names in the file, a change that needed no DNS took 60 s to reach callers.

**Who found it.** The review of `98c567c`.

**Cause.** Names were resolved one by one, on the thread that reads the file.

**Fix.** Other threads ask DNS. A look waits 400 ms for them, or 3 s if it is the first, and goes on with what is known. A name is not asked for again while its lookup is open.

**Test.** `a_change_of_the_file_reaches_callers_while_dns_is_silent`.

**Cost.** Up to 16 short-lived threads for each look at a list with DNS names, and a look every 0.8 s on average in place of 1 s. Not measured.
