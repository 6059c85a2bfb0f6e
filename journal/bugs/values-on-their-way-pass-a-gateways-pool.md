# Values on their way pass a gateway's pool

This is open.

**How it showed.** A test was [put back as it first was](../strict-tests.md). 300 clients ask a gateway for values of 1 MiB at once, and read nothing. Its pool is 16 MiB, and its timeout is very long.
It grew by 56 to 130 MiB in 51 runs on a loaded machine, and one of those passed the test's 128. If each client waits for the one before to get a byte, it grows by about 50.

**Cause.** Not traced. The pool [does not count](../../docs/gateway.md#limits) a value until it has arrived, and each connection may be fetching some.

**Fix.** None has been tried. A fetch of a large value could take its room from the pool before it is sent.

**Test.** `hoarders_that_come_at_once_take_no_more`.
