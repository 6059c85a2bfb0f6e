# A handler's own `DEADLINE_EXCEEDED` was reworded

**How it showed.** If a call set no deadline, advice about its 40 ms was added to the handler's message, although that had come at once.

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** The channel looked only at the code, in case the server had noticed the deadline first.

**Fix.** A status in a response is left alone. A server counts the timeout from the call's arrival, so its caller's ends first, and that status has the advice. To look at the time as well would still have reworded a handler's status on a stalled caller.

**Test.** `a_handlers_own_deadline_exceeded_keeps_its_message`, which replaces a test that required the advice.

**Cost.** A caller that stalls past its deadline may get the status of a nested call without the advice.
