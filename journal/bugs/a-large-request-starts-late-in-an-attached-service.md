# An attached service's handler starts late after a large request

This is open.

**How it showed.** On an idle host, 90 of 160 requests of 0.1 to 4 MB started over 1 ms after they had arrived: those of 1 MB by up to 4.9 ms, and those of 4 MB by up to 16 ms, or 34 in other runs.
The same service, linked in, had none. No handler starts after its deadline, and no answer is wrong.

**Who found it.** The auditor of the promises, on real processes.

**Cause.** The host checks the limit, and then the request is copied four times and hashed twice on its way to the handler. The worker allows 8 ns a byte for that.

**Fix.** None has been made. Without the allowance [large requests never start](large-requests-never-start.md). Fewer copies would not be enough: a host cannot trust memory that its service can write, so one goes into the seat and one
comes out. A bare copy of 4 MiB took 0.5 to 0.8 ms on a busy machine, and 3.7 ms into fresh memory. A fix has to hand the bytes to the service's process while they arrive, so that only the last datagram's are left. That needs room in shared memory for every request that is arriving, where
there is now one seat for each core.

Two designs were weighed, and neither was built:

- *Withhold the grant for the last datagram until the rest has been copied.* That keeps the promise only in name, since the call ends no sooner.
- *Put the request together in a sealed memory file, which the worker maps.* That removes every copy. But `Buffer` needs a form for mapped memory, each large request holds a descriptor, and a service that keeps a request
  would pin the host's memory. So the worker must make its mapping private when it answers, and a file may be used again only after a turn that ended well.

**Test.** `an_attached_handler_starts_in_time_after_a_large_request`.
