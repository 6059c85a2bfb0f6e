# A follower behind a queue served expired values

**How it showed.** A follower's inbound datagrams were delayed by 350 ms. It answered with values up to 446 ms after their time, where a read that is 100 ms late should fail.

**Who found it.** A model that wrote none of the code, with real processes.

**Cause.** A follower told which values were overdue by its copy of the log's clock. That copy is a lower bound, since each reading counts from its arrival, so a lasting delay set it back by as much.

**Fix.** A follower also keeps an upper bound. A leader's reading is no older than the follower's own envelope that it echoes, and the bound then runs a sixteenth fast. Reads go by that bound, at the follower and at its read copies. The times that a backup saves still go by the lower bound, so no value goes early. The real case was then at most 63 ms late.

**What it changed in the searches.** Six failed with it at first. A follower cannot tell in which direction its messages are delayed. If it is the way to the leader, it passes on the read of a value that is not yet due, and the searches demanded that no replica which answers does so. They also held a copy against a voter that had another bound. No bound meets both the promise and that demand. Having such a follower stop answering altogether would meet both, but one at the supported 100 ms would then lose all its reads, and not only those of values about to expire. So those three checks now go by the lower bound, exactly as they did before, and a new test bounds how early the upper one passes a read on.

**Tests.** `a_follower_behind_a_queue_answers_with_no_value_that_is_long_past_its_time`, `a_follower_passes_no_read_on_sooner_than_its_way_to_the_leader_explains`.

**Cost.** The bound is late by the way to the leader, and on an idle shard by a beat more. A follower passes on the reads of an expiring value that much sooner. One that has just started passes on those of all values with a time to live, until its leader has echoed it.
