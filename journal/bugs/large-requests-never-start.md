# Large requests to an attached service never start

**How it showed.** With the default settings and idle hosts, no request of 2 MiB or more was served, while a linked twin served all.

**Who found it.** The review of `98c567c`.

**Cause.** The worker checked the 1 ms limit after the request had been copied four times and hashed twice, which alone took longer. It said
`Busy`, and the request was sent again until its deadline.

**Fix.** The host checks the limit before it lends the core, as before. The worker's second check allows 8 ns for each byte, but never goes
past the deadline.

**Test.** `the_largest_requests_are_served_with_the_default_wait_for_a_core`.

**Cost.** If its process stalls just then, a request of 64 KiB can start 0.5 ms later than before, and one of 4 MiB 34 ms. Large ones
[started late without a stall too](a-large-request-starts-late-in-an-attached-service.md), and the fix for that has removed the allowance.
