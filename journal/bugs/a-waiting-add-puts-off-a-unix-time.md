# A waiting `add` puts off a Unix time

**How it showed.** A `set` and an `add` of one key, both with `noreply` and the same Unix time, waited out a pause of 2 s. The value lived 2.1 s past that time.

**Who found it.** A model that tested the gateway.

**Cause.** A waiting value [keeps its whole time](a-waiting-touch-loses-its-key.md) if a later write needs it, so that both end as if they had been sent when they are saved. That is true of a duration, but a date would have been the same even then.

**Fix.** The writer is told which times are dates. It puts one off only for a waiting write that gives the key another expiry, such as a `touch` or a `replace`.

Setting the expiry right after the `add` was not built. A touch leaves the version as it is, so that could undo another client's.

**What failed.** The writer watched only a key's latest expiry. So a `touch` behind both spared the `add` and not the `set`, and the key kept the wrong value. An independent model's test found that. Each watch now links to the one whose value it may leave in place, and a `touch` spares all that were alive when it was sent.

**Tests.** `a_waiting_value_keeps_its_unix_time_though_an_add_waits_behind_it` and `a_waiting_touch_finds_the_dated_value_that_an_add_has_left_in_place`.

**Cost.** An `add` that waits past the date finds the key gone, and stores.
