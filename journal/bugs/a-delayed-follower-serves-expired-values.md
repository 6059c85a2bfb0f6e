# A follower behind a queue serves expired values

This is open.

**How it showed.** A follower's inbound datagrams were delayed by 350 ms. It answered with values up to 446 ms after their time, where a read that is 100 ms late should fail.

**Who found it.** A model that wrote none of the code, with real processes.

**Cause.** A follower tells which values are overdue by its copy of the log's clock. That copy is a lower bound, since each reading counts from its arrival, so a lasting delay sets it back by as much.

**A fix that was tried.** The follower also kept an upper bound, since a leader's reading is no older than the follower's own envelope that it echoes. Reads at the follower and its copies went by that. The test below then passed, but six searches failed, for two reasons.

- A follower cannot tell in which direction its messages are delayed. If it is the way to the leader, it declines reads of a value that is not yet due. The searches demand that a replica which answers never does so.
- A copy and a voter had different bounds, and the searches demand that a copy is no later than the voter that they hold it against.

**What is left to try.** No bound meets both the promise and the first demand. Either the searches must allow a replica in doubt to pass a read on, or such a follower must stop answering altogether.

**Test.** `a_follower_behind_a_queue_answers_with_no_value_that_is_long_past_its_time` is expected to fail.
