# Three kinds of denied calls still queue

This is open.

**How it shows.** These calls are granted and queued before they are denied, so their caller can overload a service with calls that it may not make:

| the service | why its host cannot tell at the announcement |
|---|---|
| An attached one, which the caller may read. | Only its process knows what each method needs. |
| One that checks its own access. | The name that it checks is in the request. |
| A cache's, if the caller has the same right under a name that is no other service of that host. | Added caches share the service, and only the request names one. |

**Who found it.** It was left by [the fix for all other calls](denied-calls-fill-a-queue.md).

**Cause.** An announcement names only a service and a method.

**Fix.** None was built. To deny a reader every write of an attached service would break a write that `requiring` opens to readers. Its process would have to tell the host its needs, which changes their protocol. The other two need the name in the announcement, which changes the wire.
In the first case the caller can already fill the same queue with calls that are allowed.

**Test.** `a_call_that_only_its_service_can_deny_takes_no_place_in_its_line`, which counts the grants of each kind.
