# Calls that would be denied filled their service's queue

**How it showed.** A workload that may call one service of a host had its calls to any other granted, queued and started before they were denied. So it could overload a service that it may not call.

**Who found it.** It was noted with [the design of credentials](../identity.md), and a model that read the journal listed it.

**Cause.** Access was checked only where a handler is called.

**Fix.** The transport asks its host at the announcement, and answers `Denied` at once. Such a call has no grant, claim or room of its service, and its controller does not count it. The handler's side still checks, since a policy can change while a call waits.

A cache's service checks its own access, since added caches share it and only the request names one. Its calls still queued at first. It now tells its host the least that each method needs, and the host denies a caller that has that for no name which the service could guard.
Any name counts but those of the host's other services. Asking the server's map instead would have denied a client that hears of a new cache before the server does, and a denied read tries no other replica.

**[What is left](some-denied-calls-still-queue.md).** A host does not know an attached service's methods, so it stops only those with no access to it at all. A user's service that checks its own access needs the request to tell. So does a cache, if the caller has the same right to an added one. Unless that has another cache's service, it could fill the same queue with calls that are allowed.

**Test.** `a_call_that_is_denied_takes_no_place_in_its_services_line`, `a_write_that_is_denied_takes_no_place_in_its_caches_line`.

**Cost.** With credentials, each call has its caller's rights looked up once or twice more. Not measured. Such a denial names a cache's service, and not the added cache that was meant.
