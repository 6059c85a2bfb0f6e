# A newcomer left itself out of its shard's recorders

**How it showed.** Among five servers, a shard on s0, s1 and s2 was moving to s4. s0 died and was drained, and the others rebooted twice. The shard then stayed stopped with every replica "catching up", even once s0 was back and all five ran. Nothing was answered wrongly.

**Who found it.** A model that tested write-offs on real processes.

**Cause.** We first suspected the write-off, and the warrant that a recovery election of two had just come to need. Neither played a part, and `0d5881fc` has the same code. s3 had come back with an empty folder a few seconds before, and had yet to record the shard. The shard's recorders were s3 and s4.

A recovery election needs [one recorder that has not lost its record](an-empty-recorder-passes-for-a-new-one.md). The members found s4. But a server does not call itself, so s4 saw only s3, and its replica stayed in doubt. It had been invited, so each election needed its vote, and it ignored every request. s3 could record the shard only once that served. No status named the cause, since a newcomer says only that it is moving.

A power cut during a move, after which the other outsider has an empty folder, showed the same on real processes in 3 of 28 runs, with no drain of a dead server. Two of those clusters were then rebooted with an earlier build, and stayed stopped, with two such shards each. Rebooted with the fix, they had no such shard after 9 s. Copies of the folders of a cluster that had stopped as first described also served with the fix, with or without the dead server.

**Fix.** A newcomer that is a recorder counts its own record, as the members do. It does not once its replica is a member, since a member tells nobody its record. That shard waits as before, and its status names the recorder and the remedy.

**Tests.** `a_newcomer_counts_itself_among_the_recorders_as_the_members_do` has the rule. `a_recovery_waits_for_an_invited_newcomer_until_its_map_is_beyond_doubt` has the symptom. No search could have found this, since the store's simulation has no roll call, and the roll call's model has no votes.

**Cost.** The wait also happened to stop a shard whose newcomer and one stayer both came back on old disks from within the move, while every other recorder had lost its record. Now only the third replica can notice that, as among four servers.

**What is left.** Members still say that they are catching up while only their newcomer's roll call waits, as it may for a silent recorder. `oncue cluster status` lists that server as silent.
