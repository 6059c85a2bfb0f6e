# A call can fail well after the faults have ended

This is open.

**How it showed.** Three of the swarm's 20,000 seeds from 9,100,000 failed, at `787bac6c`. In 9107374 a call of 100 KB each way ended as `Busy`, four seconds after the faults.
In 9102707 and 9117400 a call to the store missed, over 1.5 s after them. No seed reported a wrong answer or a lost write.

**Who found it.** The swarm.

**Cause.** It is not traced. In all three a path had begun to drop large datagrams, so [the two mends for such paths](the-first-large-call-on-a-small-path-can-fail.md) may have left a third cause. Most seeds have such paths, though.

**Test.** `no_call_fails_after_faults_that_leave_a_small_path`. A change to a call's bytes or timing alters these seeds' course, so look for the cause at that commit.

**Tried since.** Those seeds pass at `fd74a182`, which proves nothing. Neither 2,400 lasting seeds from 9,107,000 nor 1,500 seeds of a search for just this, `calls_are_answered_in_time_on_a_small_path_that_was_lossy_a_while_ago`, showed it again.
