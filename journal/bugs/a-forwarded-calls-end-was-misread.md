# A forwarded call's end was misread

**How it showed.** A read that its server refused ended as `INTERNAL`, and was not tried at a second process. Servers that answered the health check with HTTP 404, with `UNKNOWN` or with a compressed `SERVING` never got a call. A write beyond the last stream of a `GOAWAY` with an error ended in doubt, though it had not run.

**Who found it.** A model that wrote none of the code.

**Cause.** Unary calls, streams and the health check each had a table of their own. All took any reset and any plain HTTP answer for garbage, and the check listed the errors that it would forgive.

**Fix.** `Fault::ending` gives the status from gRPC's specification, and says whether the call may be sent again. A refused read is, and a refused write is not. A server that answers its check at all is alive, unless it says that it is not serving or is unavailable.

**Tests.** `a_refused_read_is_sent_again_and_a_refused_write_is_not`, `resets_and_plain_answers_have_the_codes_of_the_specification`, `a_server_that_answers_its_check_at_all_gets_calls` and `a_write_that_a_goaway_disowns_has_not_run_whatever_its_code`.

**Cost.** A stream keeps up to 64 KiB of its request until the response's headers come. A server of HTTP/2 that does not speak gRPC now counts as healthy, and its calls fail with its own HTTP status.
