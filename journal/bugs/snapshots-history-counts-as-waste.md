# The history in small shards' snapshots counted as waste

**How it showed.** A shard of 100 tiny keys had a snapshot of 97 KB, or 298 KB with a replica dead. With 300 shards, servers said for 20 s that their snapshots were behind.
By those sizes, 500 shards beside a dead server would refuse writes for good. That takes 9 million entries, and was not run.

**Who found it.** A tester of the core, by reading.

**Cause.** All that a snapshot held beyond its keys counted as waste, and too much waste refuses writes until new snapshots have shed it. But they keep the log's history too.

**Fix.** Up to 1 MiB of each snapshot's excess refuses no write.

**Test.** `the_history_in_the_snapshots_of_many_small_shards_refuses_no_write`.

**Cost.** A disk needs 1 MiB more for each replica. A server with so many shards still asks for their snapshots oftener than it need.
