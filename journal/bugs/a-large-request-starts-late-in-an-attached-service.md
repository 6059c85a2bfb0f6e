# An attached service's handler started late after a large request

**How it showed.** On an idle host, 90 of 160 requests of 0.1 to 4 MB started over 1 ms after they had arrived: those of 1 MB by up to 4.9 ms, and those of 4 MB by up to 16 ms, or 34 in other runs.
The same service, linked in, had none. No handler starts after its deadline, and no answer is wrong.

**Who found it.** The auditor of the promises, on real processes.

**Cause.** The host checked the limit, and then the request was copied four times and hashed twice on its way to the handler. The worker allowed 8 ns a byte for that, or else [large requests never started](large-requests-never-start.md).

**Fix.** A request of over 256 KiB is put together in shared memory, which only the host can write, and the worker maps it. The allowance is gone, so no request can start late.
Each process has 64 such *bays*. One is free again after its request's first turn. If the handler still has the request then, the worker first has the kernel copy its pages, so a service cannot pin the host's memory or see a kept request change.

A request that finds no bay, or whose service is replaced while it arrives, is copied as before. If that makes it late it is deferred, and comes again.

These were weighed, and not built:

- *Fewer copies.* One into the seat and one out would be left. A bare copy of 4 MiB took 0.5 to 0.8 ms on a busy machine, and 3.7 ms into fresh memory.
- *Withhold the grant for the last datagram until the rest has been copied.* That keeps the promise only in name, since the call ends no sooner.
- *Hand each 64 KiB to the worker as it comes, in a turn of its own.* But grants make a request arrive while the one before it runs, and that one has the seat.

**Test.** `an_attached_handler_starts_in_time_after_a_large_request`, `large_requests_that_a_handler_keeps_stay_as_they_were_sent` and `a_request_that_is_kept_does_not_change_when_its_bay_is_used_again`.

**Cost.** A `Buffer` is 8 bytes larger, and each look at its bytes has one more branch. Bays that have been used stay in memory until their process goes, which is 264 MiB at worst.
A handler that keeps its request pays a system call and a page fault for each 4 KiB, which was not timed. A call of 4 MiB to one that does not [takes 10.5 ms, from 18.8](../isolation.md#lone-calls-through-each-interface).
