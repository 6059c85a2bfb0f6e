# Some calls of an overload time out, where they could be refused

This is open, for the calls whose fate their caller cannot know.

**How it showed.** In the first 0.2 s of five times `peak` on a simulated server, 10,548 of 600,278 calls timed out. On real cores up to 6 in 1,000 did when the caller's own were full.
With [the one controller](../one-controller.md), about 1 simulated call in 10,000 did, and with [its levels](../levels.md) 6 of the 600,278 do.

**Who found it.** The review of `98c567c`.

**Cause.** We traced each at both ends, the warm-up included. All fall within about 50 ms, before the cutoff has taken hold, while the server's port drops tens of thousands of packets.

| the call | before | now |
|---|---|---|
| was deferred and its caller told so, but its refusal was lost or never sent | 24,000 | 3,400, whose probes had sent the bytes again |
| never reached the server, and had not sent its last byte | 2,200 | none |
| never reached the server, nor did its probes | 9,000 | 7,500 |
| was deferred, and no word of that reached its caller | 1,800 | 2,600 |
| was granted, and its bytes were lost or late | 1,700 | 1,800 |
| all, with the rarer kinds | 41,888 | 16,251 |

**Fix.** A call ends as `Busy` wherever its caller can prove that it never ran: it is [barred](a-rush-times-out-whole.md), or its last byte has never left, even if its server is silent. That leaves 3,066 of the 600,278.
The last three kinds look to their caller just as a call does that ran and lost its answer, so `Busy` would be a guess. Only an earlier cutoff can spare some of them.

We tried that. If an overload begins at a load of 0.6 and not 0.9, 7,300 calls time out and not 16,800, and at 0.4 it is 4,100. Both make the marked test pass, but only because the rest then fall in its warm-up, which it does not count.
Both also fail `a_silent_server_is_sent_next_to_nothing_and_is_found_again` and `a_lasting_overload_is_refused_at_once_and_a_burst_after_it_is_served`, so neither is shipped.

A read need not be proved not to have run. So one that is overdue for the second time with no word of it, and that a cutoff has passed meanwhile, now ends as `Busy` as a new one would, and is not asked for again.
Over four seeds that leaves 2,095 timeouts a run where there were 3,290, and 5% more calls are answered. To call every read that times out `Busy` would only hide the rest, and still leaves 89 writes.
Those may have run, so no change at the caller can bring the count to none.

**Test.** `what_an_overload_cannot_serve_is_refused_and_does_not_time_out` fails at times. With [the present onset](../onset.md) runs have had from under 3 timeouts to about 85, by changes that should not matter. Hundreds still fall in its warm-up. `no_more_than_a_few_calls_time_out_as_an_overload_begins` holds what has been gained,
with `a_read_that_was_lost_before_its_caller_heard_of_a_cutoff_above_it_is_refused`, `a_slow_read_that_is_running_when_a_cutoff_passes_it_is_answered`,
`a_write_whose_last_byte_never_left_is_refused_although_its_server_has_died` and `a_write_that_was_deferred_when_its_server_restarted_runs_once_in_the_new_one`.

**Cost.** A read that was only waiting unheard in a line may be given up, if a cutoff passes it. With the bars, over three seeds, that run answered 4 to 9% fewer calls, for a reason that we have not traced. A second of `swamped` at 1 and 1.5 times its rate answered within 1% of what it had. Not measured on real cores.

**Calls that were never sent.** The protocol ends those as `Busy`, and so does a host whose lane has not started them. By the code, three kinds still count as timeouts.

- The benchmark's generator counts a call that it reaches after its deadline as timed out, for every system, and never hands it over. No outcome of the library's changes that count.
- A client ends a call as `Timeout` if its deadline has passed before it is handed over, as when a page is sent late. `Client::with_deadline` says so, and a program that tries again after `Busy` needs that to leave its loop.
- If a lane stalls after it has started a call and before it has sent it, another core ends the call, and cannot know that. Telling it would take a lock for each call.
