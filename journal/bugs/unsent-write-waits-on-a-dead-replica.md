# A write that was never sent waits on a dead replica

**How it showed.** Through a new gateway with one dead replica of two, a write waited 13.1 s and was then refused, while the other replica was idle.

**Who found it.** The review of `98c567c`.

**Cause.** A write leaves only once its server has answered a ping, and only reads moved off a silent server.

**Fix.** A write whose attempt was never announced, and has been overdue twice at a silent server, closes that attempt and opens one elsewhere. It still has one attempt at a time, and the closed one cannot run.
Such moves do not count toward its six attempts. A write that prefers a replica, or may not be retried, stays.

**Test.** `a_write_that_was_never_sent_gets_past_seven_dead_replicas_and_runs_once`, `a_write_with_the_default_timeout_leaves_a_replica_that_has_never_answered_in_time`.

**Cost.** A ping to each replica that it tries. Not measured.
