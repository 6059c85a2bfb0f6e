# Commands and the status take a server that answers for a sound one

**How it showed.** Beside a replica with a full disk, `replace` of the only recorder, `add --recorder` and `can-stop` all passed, and every shard stopped. A recorder whose disk hung passed the status and `/ready`, and the next death stopped every shard.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** Four checks each asked only whether a server answered. But a replica that cannot save gives no lease, and neither does a recorder that cannot save or does not reach the replicas.

**Fix.** A server reports how it does as a recorder, and [one test](../judging-edits.md) replaces the four. `/ready` fails on a recorder whose saves are overdue.

**Tests.** `the_last_recorder_stays_beside_a_full_disk_unless_it_is_silent`, `a_recorder_that_answers_and_gives_no_warrant_fails_the_status` and `a_recorder_that_cannot_save_gives_no_warrant`.

**Cost.** A recorder's trouble shows after 4 s if it reaches no replica, and after 12 s if it cannot save. `can-stop` of a recorder now also heeds a replica's slow disk.
