# A sudden rush timed out whole, with no refusal

**How it showed.** A host of one core is sent 1,000 writes at once, four times what it can do by their deadline. Usually some 900 are `Busy`. In three runs of eight beside the other tests
of hosts, none was, and 900 or more timed out. Alone, the test passed 810 times of 810.

**Who found it.** The review of `98c567c`, in a run of CI on a loaded machine.

**Cause.** We traced the server's verdicts in runs that failed. The rush came within a few samples of the load, which stayed under 0.4, so the host counted as idle and kept every refusal for the last eighth of the timeout.
Its one thread then lost its CPU for 40 to 90 ms, across all of that eighth. The caller had been told of each deferral, but could make nothing of it: a notice promised nothing, and its own probes had sent the bytes again.

**Fix.** A notice of deferral now *bars* the request (`proto/src/message/bar.rs`). The server takes no copy of it until the caller lifts that bar, which it does only along with the bytes.
A call that is still barred at its deadline has not run and never will, so it ends as `Busy` whatever has become of its server. There are two new frames, `Barred` and `Unbar`.

The test then still failed in two runs of eight on a crowded machine. A core that [ends a stalled lane's calls](stalled-lane-holds-up-deadlines.md) knew nothing of bars, and called them all `Timeout`.
So a lane now marks a barred call in its slot, and must take the mark back before it sends anything that could let the call run (`proto/src/caller/proxy.rs`). If the call has been ended meanwhile, that is never sent.

**Test.** `a_rush_is_refused_although_its_server_stalls_before_it_says_so`, in which 751 of 800 timed out, and `a_late_copy_cannot_run_a_write_that_its_caller_has_called_busy`.
`a_write_that_was_barred_when_its_lane_stalled_is_refused_and_never_runs`. `a_request_that_cannot_start_in_time_*` insists on a refusal again.
`no_order_of_frames_runs_a_write_twice_or_runs_one_that_was_busy` fails if a bar is ignored, or its number is at either end. The swarm's first 200 seeds notice none of those.

**Cost.** 13 bytes with each notice, with the grant that follows one, and with the bytes that follow that. If that grant is lost, the repair can take a round trip more. A probe that comes before its time is smaller. A barred call takes its slot's lock twice more, under its lane's.
Of 1,800 simulated [bursts](servable-bursts-have-holes.md), 118 have a hole, where 110 had.
We first let probes carry bytes only in the first half of the timeout. That left fewer calls in doubt, but cost 1% of the prompt answers in a lasting overload.
