# A full gateway queues, and does not refuse

This is open.

**How it showed.** Beside 1,000 connections that each get 300 keys at a time, a lone `get` took 163 ms at the median, and at another gateway 0.5.

**Cause.** Room is judged only within one connection. Once the threads are full, a request waits for one with no clock, and its timeout starts only when it is read.

**Fix.** None has been tried. The plan is to measure how late the threads are, count that against each request, and past a limit say `busy` before any work is done on the keys.

**Test.** `a_lone_request_ends_in_time_at_a_full_gateway`.
