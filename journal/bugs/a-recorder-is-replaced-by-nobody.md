# While a replacement waits for its heir, one death stops shards

**How it showed.** One of four sound servers was replaced, and another died before the heir was started. A quarter of the keys could not be read. With three servers and a recorder it was every key, and the command had said to stop the old recorder.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** The old server stopped being a recorder in the edit that named its heir, which could not catch up beside a dead server.

**Fix.** `replace` of a server that answers only adds the heir. A steward releases the old server once both answer and [no shard is the worse](../judging-edits.md). An added recorder waits as `filling` in the same way.

**Tests.** `a_fourth_server_that_needs_no_replica_counts_only_once_it_has_saved`, `a_server_stays_until_its_heir_has_shown_that_it_records_the_pairs`, `a_recorder_stays_until_its_heir_has_saved`, `a_server_that_answers_keeps_its_duties_until_both_it_and_its_heir_do`, and on real processes `the_upgrade_ends_etcds_warrants_and_the_commands_say_who_is_missed`.

**Cost.** A replacement takes a round or two longer. If the old server dies while it waits, the command must be run again.
