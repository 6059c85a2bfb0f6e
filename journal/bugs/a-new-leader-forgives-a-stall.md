# A change of leader after a stall has an overdue value read again

**How it showed.** Both followers' disks hung for 8 s, and the leader was killed as they came back. A value whose reads had failed since its time was read again for 2.4 s, nearly 8 s late. The shard had lacked a leader for 0.4 s.

**Who found it.** A tester who attacked [the fix for stalls](a-stuck-log-serves-expired-values.md), on real processes.

**Cause.** A new leader goes on from the last log time that it has, which is that of the stall's start. So the stall lengthens every time to live, as an outage does.

**Fix.** **It is open.** A follower knows by when the old leader's clock showed that time, and could go on from there. But a new leader stamps its first writes before it has settled, and their values would then go early, which is worse.
It would have to take no write until then. That is untried.

**Test.** `a_value_that_was_overdue_in_a_stall_is_not_read_again_under_the_next_leader`, which is expected to fail.

**Cost.** None yet.
