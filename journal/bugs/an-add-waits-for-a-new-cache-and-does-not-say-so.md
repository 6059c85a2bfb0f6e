# An add waits for a new cache, and does not say so

**How it showed.** A cache was added by hand. The servers that were to hold it were restarted, and a drained one was not. `oncue cluster add` of that one then waited without end,
and said only that the status shows each move. The status said "that server has not taken it up".

**Who found it.** Not recorded.

**Cause.** A server knows only the caches that it started with. The stewards moved shards of the new cache to it, called each move off after ten seconds, and asked again.
Every server named its caches in its answer to a survey, but nobody held them against the map. An add also waits for a cache that is not founded, since its shards cannot move, and did not say that either.

**Fix.** `cluster status`, and a command that has waited for five seconds, name the servers that started before a cache was added, and say to restart them. Once none is left, they say to found the cache if that is still to do.
The command goes on waiting, and ends by itself after those steps.

**Test.** `an_add_that_waits_for_a_new_cache_names_each_step_that_is_left`.

**Cost.** None on the wire. `admin::report` also returns the names of the server's caches.
