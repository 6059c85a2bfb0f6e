# Uneven zones overload two servers

**How it showed.** With zones of 320, 320 and 360 servers, `oncue config map` gave two servers 430 replicas each, in place of 30.

**Who found it.** A study of a fleet of 1,000 servers.

**Cause.** The zones took turns in a ring, so the largest zone's last 40 servers stood together at its end. Every shard that began there passed over the rest of them, to the first two servers of the ring.

**Fix.** The ring is dealt so that any three places in a row are in different domains. A domain with over a third of the servers gets a third of the places, and its servers share those in equal runs.
Taking the least loaded server each time would balance too, but would scatter each server's peers. Those zones now give each server 27 to 33 replicas, and at most six peers.

**Test.** `uneven_zones_overload_no_server_and_give_each_few_peers`, `domains_of_any_sizes_are_kept_apart_and_are_even_within`.

**Cost.** None. A map that was made before keeps its placement.
