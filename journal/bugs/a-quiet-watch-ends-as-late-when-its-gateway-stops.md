# A quiet watch ends as late when its gateway stops

**How it showed.** A watch with no deadline that had had no message ended as `DEADLINE_EXCEEDED` at a gateway's stop, so its client did not open it again.

**Who found it.** A model that wrote none of the code found it.

**Cause.** The gateway gave that status to every call that had no headers yet.

**Fix.** A stream gets the same status before its headers as after them: `UNAVAILABLE` for a read, and `INTERNAL` for a write.

**Test.** `a_stream_that_has_had_no_headers_is_not_called_late_when_its_gateway_stops`.

**Cost.** None.
