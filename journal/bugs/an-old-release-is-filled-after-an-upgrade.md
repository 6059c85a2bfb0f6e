# Shards were moved to a server that could not read the map

**How it showed.** A server of the earlier release froze, was repaired, and thawed after `oncue cluster upgrade`. 75 s later, moves to it were still being started and called off.

**Who found it.** A tester of the operator's tools, on real processes. The later release was played by `--as-next-release`.

**Cause.** Each server reports the newest format that it reads, but only `upgrade` looked at that. The stewards took this one back because it answered, although it could follow no later map.

**Fix.** Such a server stays gone until it is upgraded. If an operator adds it meanwhile, it gets no shards, and drains go to the others.

**Test.** `a_server_that_cannot_read_the_maps_format_gets_nothing_until_it_is_upgraded`.

**Cost.** None. Its `/ready` is unchanged, and `cluster status` does not say why it is gone.
