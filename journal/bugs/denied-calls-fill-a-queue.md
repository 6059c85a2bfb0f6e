# Calls that would be denied filled their service's queue

**How it showed.** A workload that may call one service of a host had its calls to any other granted, queued and started before they were denied. So it could overload a service that it may not call.

**Who found it.** It was noted with [the design of credentials](../identity.md), and a model that read the journal listed it.

**Cause.** Access was checked only where a handler is called.

**Fix.** The transport asks its host at the announcement, and answers `Denied` at once. Such a call has no grant, claim or room of its service, and its controller does not count it. The handler's side still checks, since a policy can change while a call waits.

**What is left.** A host does not know an attached service's methods, so it stops only those with no access to it at all. A service that checks its own access, as a cache's does, needs the request to tell.

**Test.** `a_call_that_is_denied_takes_no_place_in_its_services_line`.

**Cost.** With credentials, each call has its caller's rights looked up once or twice more. Not measured.
