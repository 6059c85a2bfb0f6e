# The largest requests fail if their service was found by name

**How it showed.** Requests within 21 bytes of the limit ended as `TooLarge`, with a size that the caller had not sent.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** The 22 bytes that [say which shard a call is for](reused-address-answers-for-another-shard.md) were counted as the caller's.

**Fix.** A request that has a trailer may be that much longer. Callers and servers go by one function for it. A trace still gives way to its request.

**Test.** `the_largest_request_reaches_a_service_that_was_found_by_name`, from a host and from an attached process, alone and in a page.

**Cost.** None is known.
