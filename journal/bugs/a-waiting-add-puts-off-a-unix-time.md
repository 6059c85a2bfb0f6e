# A waiting `add` puts off a Unix time

**How it showed.** A `set` and an `add` of one key, both with `noreply` and the same Unix time, waited out a pause of 2 s. The value lived 2.1 s past that time.

**Who found it.** A model that tested the gateway.

**Cause.** A waiting value [keeps its whole time](a-waiting-touch-loses-its-key.md) if a later write needs it, so that both end as if they had been sent when they are saved. That is true of a duration, but a date would have been the same even then.

**Fix.** The writer is told which times are dates. It puts one off only for a waiting write that gives the key another expiry, such as a `touch` or a `replace`.

Setting the expiry right after the `add` was not built. A touch leaves the version as it is, so that could undo another client's.

**Test.** `a_waiting_value_keeps_its_unix_time_though_an_add_waits_behind_it`.

**Cost.** An `add` that waits past the date finds the key gone, and stores.
