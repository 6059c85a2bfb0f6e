# Adding a cache never ended

**How it showed.** A new cache needs a restart of each server and then `found`. But once it was in the map, `can-stop` failed for every server,
and a restarted one failed `/ready`, until a founding that waited for those restarts.

**Who found it.** The review of `98c567c`.

**Cause.** Both counted shards that had never been founded.

**Fix.** `can-stop` leaves out a shard for which neither the map nor any of its servers, all answering, knows an epoch. `/ready` leaves out one that
has none, unless the whole map has none.

**Test.** `servers_are_restarted_one_by_one_for_a_new_cache_and_then_it_is_founded`.

**Cost.** None.
