# `can-stop` passed for a server that a shard needed

**How it showed.** With etcd down and a copy of the map from before the last moves, it passed for a server that had since been given shards, beside a
dead one. And two servers of one shard that asked together both passed.

**Who found it.** The review of `98c567c`.

**Cause.** It looked only at the shards that its copy gave the server, and it left no trace.

**Fix.** It asks the server itself too, or every server if that one is silent, and fails if a roster lists the server where the map does not. It also
reserves the server before it asks the others, and does not count on one that is reserved. A reservation ends with its asker's failure, a restart, or after ten seconds.

**Test.** `a_server_cannot_stop_by_a_map_from_before_it_was_given_its_shards` and `of_two_servers_of_a_shard_only_one_is_told_that_it_can_stop`.

**Cost.** Two or three more calls. After a pass that is not acted on, the server's neighbours fail for ten seconds, and [most of the time](failed-can-stop-undoes-a-pass.md) while it is polled.
