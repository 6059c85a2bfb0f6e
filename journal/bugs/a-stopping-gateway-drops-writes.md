# A stopping gateway drops writes

**How it showed.** SIGTERM lost 106 of 3,783 writes that the gateway's kernel had acknowledged, and all of a load whose packets were being sent again. The gateway exited with 0. `oncue up` lost fenced writes. A client whose buffer always ended in mid-request held a stop up for a minute.

**Who found it.** An independent model's test.

**Cause.** The listener was closed with its backlog, and a socket was closed as soon as it was empty. `up` killed gateways and servers together. The last second counted from the latest request.

**Fix.** A filter on the listener stops new handshakes, and the backlog is then emptied. Emptying it without one leaves a gap before the close. Each connection is hung up, and read until its client closes, or its client's machine has acknowledged that and it has been quiet. Any other end makes the exit an error. `up` stops its gateways first.

The first version hung up with TLS's `close_notify`. A client that closed with that unread made its kernel drop nine tenths of a load. For a client of the classic text commands, which may use `noreply`, the hang-up is now TCP's alone, and a reset counts as a possible loss. Doing that for every client made Dalli mark the gateway as down.

Waiting for every client's own close would be certain, but a pooled connection never closes, so every stop would fail.

**Test.** The three tests whose names begin with `a_gateway_that_stops_saves` and `up_keeps_its_servers`, and `a_client_that_never_pauses_between_requests_is_cut_off_and_the_stop_fails`.

**Cost.** A stop beside idle clients takes half a second. One beside a client that keeps sending exits with an error. A client that connects in the last 5 ms is refused only a second later.

**Since then.** The filter [needed privilege](a-gateway-without-privilege-loses-its-backlog.md), and has been replaced.
