# A replaced pair served on beside the servers that knew better

**How it showed.** Two servers hung, and went on from copies of their disks at new addresses. The former two then woke. A gateway with the former map got old values from them, and `STORED` for writes that the shard never had, for as long as the test ran.

**Who found it.** A model that tested `0be6ce6b` on real processes.

**Cause.** Any envelope from the third replica, or a recorder's call, would have stopped the pair. But both sent only to the new addresses.

**Fix.** It has three parts, and changes no format. An earlier release ignores the response.

- A replica that hears a trusted sender with a replaced disk, an earlier epoch or an earlier roster makes a *rebuff*. That is a greeting, which goes in the response to the next call of the sender's link.
- The pair could elect a leader within that round trip. So a replica that has not run for 500 ms takes no part in Raft until both peers have answered, or 300 ms have passed.
- A server that leads a shard with a silent replica asks the recorders about it in each round.

**What was not chosen.** Keeping rebuffs by server would let the true server's calls take them all. An ordinary greeting would give the former server a number to echo, and the third could then take it for the living one.

**Test.** `a_replaced_pair_that_wakes_is_stopped_by_its_third_before_it_answers` and `an_overruled_pair_that_wakes_is_stopped_by_its_third_before_it_answers` are simulated. `an_overruled_pair_is_stopped_by_the_responses_of_its_third` and `an_overruled_pair_whose_third_is_dead_asks_a_recorder` have real servers.

**Cost.** A pause of over 500 ms beside a dead server stops its shards for 300 ms more. A server with a silent peer calls each recorder every 800 ms. [A pair that reaches nobody](a-pair-that-reaches-nobody-serves-on.md) still serves.
