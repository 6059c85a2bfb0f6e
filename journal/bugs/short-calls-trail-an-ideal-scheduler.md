# Calls of under 3 ms trail an ideal scheduler on busy replicas

This is open.

**How it shows.** Four simulated replicas of one core get pages of 16 calls at random times, at 60% load. As multiples of an ideal scheduler's, a page's p50 and p99 are 1.30 and 3.59 with calls of 50 µs, 1.60 and 1.53 at 200 µs, 1.19 and 1.25 at 500 µs, and 1.19 and 1.25 at 1.5 ms. The aim is 1.1.

    cargo run --release -p oncue-sim --example streams -- --costs 50,200,500,1500 '4 replicas'

**Who found it.** That benchmark, in [the work on slow calls](../slow-calls.md).

**Cause.** There are three.

- Under 250 µs, new requests pass deferred ones, and callers steer by old reports of load. Both are meant to keep most calls of a large fleet within 2 ms, and both lengthen the slowest pages of a small one.
- A deferred call takes its server a grant and a second receive, about 12 µs, which the ideal does not pay. A queue magnifies that.
- With handlers of over 1.05 ms, the core also idles for a round trip before each deferred call.

**Fix.** None is shipped. That page has the figures of keeping short calls in order and of gentler weights, which both cost the large fleet something. A grant that names the time at which to send would end the idle round trip for handlers of steady cost. It has not been tried.

**Test.** `pages_of_short_calls_at_random_times_are_within_a_tenth_of_the_ideal`.
