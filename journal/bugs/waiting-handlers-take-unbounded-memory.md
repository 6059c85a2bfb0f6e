# Handlers whose callers had gone took unbounded memory

**How it showed.** Calls of 1 MiB to a handler that waits took 640 MiB of a lane that has 128. Through the gRPC gateway, one client that
cancelled its calls took a server to 2 GiB in ten seconds.

**Who found it.** The review of `98c567c`.

**Cause.** A request stopped counting when its caller gave up, although its handler still had it.

**Fix.** It stays charged to its account, with 1 KiB more, until the host says that the handler has ended or been dropped. That word is
never lost. A new version of an attached service starts with none of the last one's charges, which are in another process.

**Test.** `handlers_that_wait_past_their_deadlines_hold_bounded_memory` and
`a_handler_is_charged_until_it_ends_although_its_caller_has_gone`.

**Cost.** A linked handler that never ends keeps its charge until its host restarts, so a machine that has left 32 MiB with such handlers is
refused by that method. The memory is really held, and to drop the handler would cut a write in half.

It used to be refused by the whole service, as a model that read this page pointed out. Such handlers now use up the share of only their own method, and the others have half of what is still free.
`handlers_that_never_end_leave_room_for_the_other_methods_of_their_service` shows that.
