# spymemcached counts twice

**Mended where the client comes back to the same gateway, and open where it turns to another.**

**How it showed.** With stalls of 60 ms at the store, 49 of 25,000 calls of spymemcached 2.12.3's `incr(key, 1, 0)` returned normally and had added 2. memcached under the same stalls did so in none of 166,000.

**Who found it.** A model that wrote none of the code.

**Cause.** The client takes any failed `incr` for an absent key, tries `add`, and counts again if the key is there. memcached only answers late, but the gateway says `timeout` after 40 ms, for a write that may then run. No other status helps, and a close is a failure too. The client also closes at most errors, and then takes its other threads' open counts for failed.

**Fix.** An error for the `add` makes the call raise. So a connection remembers each count that fails. While one of a key's may have run, as many of its `add`s of a number are `busy` as counts have failed, for 10 s. If it closes at an error with no `quit`, the counts whose replies followed that are in doubt too. What it was owed then passes to every connection that opens 0.5 to 5 s after the failure, since this client reconnects after 2 s.

At first the whole gateway shared one count of the `add`s. A model that wrote none of the code had another client's `add` use that up, and 20 of 3,082 calls counted twice.

A refusal makes the client close, which at first put the counts behind it in doubt, whose `add`s were refused in turn. Those counts are now `busy` for 100 ms, and do not run.

Eight threads counted for a minute, through ten such stalls and those of a crowded machine. That was with the shared count.

| protocol | before | after |
|---|---|---|
| binary | 48 of 57,850 calls counted twice | 0 of 23,482 |
| text | 29 of 28,723 | 0 of 18,861 |

**Tests.** `a_count_that_may_have_run_unheard_fails_the_add_after_which_it_would_be_sent_again` and `a_count_behind_a_refused_add_does_not_run_and_so_has_no_add_refused`. They replace a marked test that wanted the count answered late.

**Cost.** After a count times out, spymemcached now reconnects in the binary protocol too, which takes it about 2 s. Any other client has one `add` of that key refused for each failed count on its connection, and so may connections that open in the next seconds.

**What is left is a trade-off.** The `add` may go to another gateway, by a load balancer or the client's own list, or to one that has restarted. While a count leaves no word of its fate in the shard, that one cannot tell two histories apart:

1. The client's count timed out, and ran. Its `add` must fail.
2. Another client's count ran, and this one begins with an `add`. That must be `NOT_STORED`.

That is no proof, and two ways are left to try. The shard could note that it ran a count after its deadline. Or the first gateway could leave word there when the stall ends, which would serve a client that takes 2 s to come back, and not one that turns elsewhere at once.
The gateway could also keep the count open and answer late, but that breaks the promise of an answer within 50 ms for every client, and a long `--timeout-ms` does the same for one gateway. A connection that breaks by itself counts twice on memcached too. `a_count_in_doubt_fails_its_add_at_another_gateway_too` is expected to fail.
