# A token goes unchecked, and its session is answered from another log

**How it showed.** A shard's disks went back unnoticed, and a session observed the token of a write that was lost. It was answered from the log without that write, and got no error, in three cases.
- A call of its own was on its way, and came back with a later position.
- It had observed other tokens too, and its next call was a write.
- Tokens of sixteen other spans were waiting to be checked.

**Who found it.** Not recorded.

**Cause.** Of a token and the session's position, only the lesser was kept for a check, so any reply could take the greater's place. A write had room for one waiting token. The seventeenth was dropped.

**Fix.** A session that has called the shard keeps the token too. A write for which several are waiting first has its replica vouch for them, as a read does.
The last token of every span is kept, up to more spans than a replica remembers, and they are checked 64 to a call. Tokens that come during a check are then checked together with the last of that one.

Besides, a position that was written without a fingerprint got an error from a replica that was only behind it. That replica now sends the read elsewhere.

**Test.** `a_token_of_another_log_is_not_hidden_by_a_reply_that_was_on_its_way`, `a_write_is_held_against_every_token_that_its_session_has_observed`, `a_token_of_another_log_is_not_crowded_out_by_those_of_other_spans`,
`a_token_that_comes_during_a_check_hides_nothing_of_that_check` and `a_position_without_a_fingerprint_is_only_too_early_for_a_replica_that_is_behind`.

**Cost.** One more call before such a write. A session that takes tokens of a shard which it never calls keeps one for each span, 64 KiB at most, and its own token lists them. Speed was not measured.
