# A gRPC call that sets no deadline takes up to 15 s

**How it showed.** Through the gateway, such a call to a dead host ended after 13.2 s. Every call is promised an outcome within 50 ms unless its caller chooses otherwise.

**Who found it.** The review of `98c567c`.

**Cause.** The channel's default was Envoy's 15 s.

**Fix.** It is 40 ms. `Channel::with_default_timeout` and the gateway's `--timeout-ms` set another, and a call's own takes the place of either. The status of a call that ran out of the default says all that.

**Test.** `a_call_that_sets_no_deadline_has_under_50_ms_and_is_told_how_to_set_one`, `a_grpc_call_with_no_deadline_ends_soon_unless_the_operator_gives_it_longer`.

**Cost.** Code that counted on being waited for must now set a time.
