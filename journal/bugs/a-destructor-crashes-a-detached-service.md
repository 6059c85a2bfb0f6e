# A handler's destructor crashed a service whose host had restarted

**How it showed.** A waiting read held a value whose destructor called `tokio::spawn`. When the host restarted, the service exited with "there is no reactor running".

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** The end of a session dropped its handlers on the thread of `serve`, which was outside tokio and caught no panic. Dropping a `Host` did the same to its queued handlers.

**Fix.** Both threads enter the runtime, and [`Begun`](a-lost-host-cuts-a-write-in-half.md) catches the panic of a destructor wherever it is dropped.

**Test.** `an_attached_reads_destructor_may_use_tokio_or_panic_when_its_host_goes`.

**Cost.** None.
