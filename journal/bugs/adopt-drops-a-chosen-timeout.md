# `Context::adopt` dropped a client's timeout

**How it showed.** A handler called through an adopted client with a timeout of 50 ms, and the call took 1,501 ms.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** To lift the default timeout, `adopt` replaced any with the longest.

**Fix.** It keeps one that was chosen.

**Test.** `a_client_that_a_handler_adopts_keeps_its_timeout`.

**Cost.** None.
