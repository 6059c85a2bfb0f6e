# One early cancellation failed a gRPC connection's other calls

**How it showed.** grpcio 1.51.1 cancelled calls that had not left yet, and 1,206 of 16,343 other writes ended as `INTERNAL`.

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** That client resets a stream that it never opened. HTTP/2 forbids it, so hyper ended the connection.

**Fix.** The gateway skips a reset of a stream beyond the last that was opened.

**Test.** `a_reset_of_a_stream_that_was_never_opened_costs_no_other_call`.

**Cost.** The gateway is more lenient here than HTTP/2 requires.
