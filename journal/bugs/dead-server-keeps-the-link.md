# A dead server kept its caller's link

**How it showed.** A server died in the middle of eight large responses that had 15 s. All of the next 500 calls for 100 KB to a healthy
server failed.

**Who found it.** The review of `98c567c`.

**Cause.** A response's credit went back only at its next probe, which granted it again at once. The gaps between probes grew to an eighth
of the timeout.

**Fix.** A response's credit has a lease of its own, of a round trip and 10 ms. A server that has said nothing for that long since a grant
is pinged, and granted nothing until it answers. The gaps between probes stop at a second, so a call also goes on soon after a long cut.

**Test.** `a_server_that_dies_in_mid_response_holds_up_no_other`, its simulated twin
`a_server_that_dies_in_mid_response_holds_up_no_other_whatever_the_deadline`, and `a_call_goes_on_within_a_second_or_so_of_a_long_cut`.

**Cost.** A round trip more for a response whose server has stalled for over 10 ms. A call that waits for long is probed once a second.
Neither was measured.
