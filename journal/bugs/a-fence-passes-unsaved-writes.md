# A fence passes unsaved writes

**How it showed.** `mn`, `version` and the binary no-op were answered while earlier `noreply` writes waited for a paused server. A kill of the gateway then lost those, and a fenced flush erased later writes.

**Who found it.** An independent model's test.

**Cause.** A waiting write leaves its connection's queue after a moment, so that it holds up no other reply, and the queue forgot it.

**Fix.** The queue remembers those that have left. A fence waits for them for one timeout, and the gateway then hangs up. It ends only its own half of the connection, and goes on taking `noreply` writes. A reset would lose those that a client had sent behind the fence before it left.

A quiet binary write no longer replies `timeout`, which Dalli takes for the no-op. The next request that is not quiet replies so in its place. Closing the connection there came first, but that request may have run, and Dalli then sent its `incr` again.

A dropped write now hangs up in the same way. It used to stop the reading, and a model that tested this change lost 7,500 writes behind a flush that was given up.

**Test.** `no_fence_passes_an_unsaved_write_and_those_behind_it_still_land`, and `quiet_writes_outlast_an_outage_and_one_that_is_dropped_closes_its_connection`.

**Cost.** A client that fences loses its connection in a stall of over a timeout. Dalli's `multi` ignores that, so it still cannot tell its user.
