# A step of the clock refuses sound clients

**How it showed.** On real processes, in two ways. In both, every get and set through a gateway that had been idle got `SERVER_ERROR the shard's log lacks ...` until that gateway was restarted, and `shard status` was clean.
- One server was dead. The gateway wrote a key, another wrote 60,000, and the wall clocks were set forward by two seconds.
- The clocks were set while a server was away, and that one took the lead back within ten seconds. The gateway wrote its key 40,000 writes later, with all three in step. The errors began when the earlier leader was elected again.

**Who found it.** A tester of `332d70d`, who set clocks and killed servers under load.

**Cause.** That commit took a step of the wall clock for [a sign of a restore](restored-images-ignore-the-signs-of-a-restore.md). If more had been written without a follower than could be pinned, it refused every position there that it could no longer check.
But a time daemon, a suspend or a live migration gives the same step. And a doubt whose leader lost the lead before it could end its span waited for that server's next term, and then covered all that had been written since.

**Fix.** That part is taken back, with all that only it needed. A step now only pins, as a pause does, so no doubt can have a sound position refused.
A doubt also says where the log ended as it arose. In a later term it pins only if that is among the last 16,384 entries, since a needless pin takes the room of older ones.

**Test.** `a_sound_position_is_held_after_a_clock_step_while_a_follower_is_away` and `a_doubt_of_an_old_term_touches_nothing_that_was_written_long_after`.

**Cost.** Restored images whose clocks are put right more than 16,384 entries after their fork [answer a lost position again](restored-images-pass-once-their-fork-is-forgotten.md), as they did before `332d70d`.
The entry that opens a span, and each span in a snapshot, lose a field that no release had.
