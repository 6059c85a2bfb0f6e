# One slow follower takes down the two sound servers

**How it showed.** One server's link fell below the rate of writes. The other two reached 4,542 and 2,601 MiB under a limit of 300. With the same fault a nearly empty store refused 95% of its writes as `out of memory`, and a volatile cache evicted 96% of its keys.

**Who found it.** A model that wrote none of the code, with real processes under load.

**Cause.** Each shard kept up to 192 MiB of log for a catch-up, and all small shards caught up at once. That log counted against the memory limit, so new keys were refused and volatile ones evicted. Overwrites still ran, and made more of it.

**Fix.** A server's catch-ups share [one budget](../memory-pools.md), and are put off beyond it. Nothing that is held for a replica that is behind counts against writes or keys. Writes are not slowed for a follower that takes under a third of them. Fills of read copies, backups' scans, queued writes and links' queues had the same mistake, and are charged to their server too.

**Tests.** `a_slow_follower_costs_no_write_and_no_more_than_the_budget_and_is_back_once_it_is_mended`, `shards_that_each_need_most_of_the_budget_catch_up_in_turn`, `a_learner_is_filled_while_a_slow_follower_keeps_taking_the_budget`, `what_is_held_for_a_replica_that_is_behind_costs_no_write_and_no_key`, `a_fill_is_charged_for_the_values_that_it_keeps_and_gives_way_to_the_voters`, `a_shard_queues_no_more_writes_than_its_server_has_room_for`, `the_links_to_many_slow_servers_queue_no_more_than_that_to_one` and `further_scans_of_a_shard_are_forgotten_once_all_keep_more_than_the_limit`. The combined search gives replicas small budgets.

**Cost.** A shard that nearly fills its servers cannot catch up under writes that [outrun its snapshot](a-full-busy-shard-never-catches-up.md). Before, it could, at up to five times the limit. A mended follower may wait 8 s for its next attempt. Beside a full volatile cache, durable shards keep less log for a follower that is away.

**What is left.** A server whose inbound link is full [keeps the shards that it leads](a-slow-server-keeps-the-lead.md), for as long as its answers take under 800 ms. Writes to those shards are then slow or fail, which a dead server would not cause.
