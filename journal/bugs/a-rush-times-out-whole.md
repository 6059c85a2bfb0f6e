# A sudden rush can time out whole, with no refusal

This is open.

**How it showed.** A host of one core is sent 1,000 writes at once, four times what it can do by their deadline. Usually some 900 are `Busy`. In three runs of eight beside the other tests
of hosts, none was, and where they were counted 900 or more timed out. Alone, the test passed 810 times of 810. `98c567c` has it too.

**Cause.** Not found. It is all or nothing, and the core goes on serving meanwhile, so it looks like a state of the server's forecast and not like a stall. It may be [this](overload-ends-in-timeouts.md).

**Fix.** None has been tried.

**Test.** `some_of_a_rush_that_cannot_be_served_in_time_are_refused`. It was one assertion of `a_request_that_cannot_start_in_time_*`, which keeps all its others and should get this one back with the fix.
