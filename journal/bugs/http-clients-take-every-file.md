# HTTP clients take every descriptor

**How it showed.** Four clients that kept connecting took a server to 1,024 open files of 1,024. A server exits if its log cannot open one.
A silent client stayed until 64 more had come.

**Who found it.** The review of `98c567c`.

**Cause.** A connection that gave way was only shut down. Its descriptor lived until its task ran, and accepting outran that. Nothing had a
timeout.

**Fix.** A connection is accepted only with one of 128 permits, which it keeps until it is closed. It is closed once it has taken no byte of
an answer for 30 s. `oncue serve` and `oncue host` raise their limit on files.

**Test.** `a_crowd_that_comes_at_once_takes_few_descriptors`, `a_client_that_is_silent_trickles_or_does_not_read_is_closed_after_30_s`.

**Cost.** A monitor that scrapes less often than every 30 s connects each time. An endpoint that takes longer than that loses its
connection.
