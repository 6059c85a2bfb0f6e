# A count that waits for a turn runs unanswered

**How it showed.** On a crowded gateway, a binary `incr` waited for its turn while an earlier quiet `delete` ended late. The `incr` then ran, and got the connection's end in place of a reply. Dalli sends such a request again. It was shown only against a scripted store.

**Who found it.** A model, by reading.

**Cause.** [An earlier fix](a-late-quiet-outcome-hides-a-counts-reply.md) gives such a write `timeout`, but looks only at those that have started. Requests that are read after the cut are dropped. Those that had been read and had not started were in neither group.

**Fix.** A request that wants a reply does not start if it lies behind a cut, whatever made that cut. Sending it again then runs it once. `noreply` and quiet writes still start.

**Test.** `a_count_that_waits_for_a_turn_as_its_connection_is_cut_does_not_run_unanswered`.

**Cost.** One comparison for each request.
