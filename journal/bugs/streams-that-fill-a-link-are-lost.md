# Streams that fill a link are lost, and have small calls refused

**How it showed.** Of 100 downloads on 100 Mbit/s, 58 to 87 ended as `Lost` while their host sent at full rate. Beside 100 uploads on 1 Gbit/s, 62 to 98% of their service's empty calls were refused.

**Who found it.** A model that wrote none of the code found it.

**Cause.** Each stream had up to 2 MiB open whatever the path carried, and only the answer to such a call counted as life. Pushes that waited and timed out looked like an overload of their service.

**Fix.** A caller's streams share a window that follows how long their calls take. A stream that has heard nothing for a second makes an empty call. [The design](../streams-under-load.md) has the options.

**Test.** `a_thousand_streams_fill_a_link_of_any_rate_and_queue_little`, `a_stream_that_waits_an_hour_for_its_path_carries_little_and_is_not_lost`.

**Cost.** A lock for each call of over 4 KiB. When calls take over 10 ms longer than twice the quickest, a lone stream has 512 KiB open where it had 2 MiB. A download whose reader has stopped hears of its host's stop up to a second later.
