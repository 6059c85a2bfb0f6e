# Silent clients of the gRPC gateway keep their places for ever

**How it showed.** In three ways: by taking only small responses, by reading nothing while being refused, and by never finishing the HTTP/2 preface.

**Who found it.** The review of `98c567c`.

**Cause.** The check compared counts of responses, and left refusals out. hyper's keep-alive starts after the preface, and cannot end a connection whose socket is full.

**Fix.** Each response has a time by which it must have left. The preface has 20 s, and the socket has `TCP_USER_TIMEOUT` of 40 s.
When a connection is turned away, those that have made no call for 20 s get a `GOAWAY`, so clients that only answer pings cannot hold every place either.

**Test.** `a_client_that_takes_only_its_small_responses_is_cut_off`, `a_client_that_reads_no_status_loses_its_place`, `a_connection_that_never_finishes_its_preface_loses_its_place`, `an_idle_client_makes_way_for_one_that_finds_no_place`.

**Cost.** Each connection wakes once a second, in place of every 20. Idle clients of a full gateway must connect again. Not measured.
