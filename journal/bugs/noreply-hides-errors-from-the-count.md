# `failed_noreply` leaves out the errors that the gateway gives itself

**How it showed.** A `set … noreply` with too large a value, too long a key or no room in the pool was dropped, and `failed_noreply` did not move.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** Only `Busy`, timeouts and failed calls were counted.

**Fix.** Any reply that `noreply` drops is counted if it is an error.

**Test.** `errors_that_noreply_hides_are_counted`.

**Cost.** Such a reply is now written, and then dropped.
