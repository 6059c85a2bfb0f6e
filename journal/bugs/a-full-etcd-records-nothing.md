# A full etcd records nothing

It is fixed: by seals among three servers, and [from four](#among-four-servers) by warrants that etcd cannot give.

**How it showed.** Of three servers, one was down, and etcd's space alarm was up. The other two saved writes, booted on old disks, and gave 10 old values of 10. The only sign was one line in a log.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** etcd refuses the record, and a start believes the stale one. [Nobody else remembers](three-servers-forget-what-only-two-knew.md). Writes during an outage of etcd have the same gap.

**Fix.** A full etcd still deletes. So among three servers, each keeps a *seal* of two keys there, and deletes one when a full etcd refuses a new entry. While a seal is broken, a server that starts takes no map, just as if etcd were down, so no recovery election is held.
A server mends its own seal once it serves all its shards and has stored its entries. Otherwise an operator deletes the seals, as the log and `cluster status` say.

| option, none of them built | why not |
|---|---|
| A start waits while etcd is full. | It gives the same old values once the alarm has ended. |
| A pair refuses writes that it cannot record. | Calls are promised to go on without etcd. |
| A gap counts as an entry beyond every log. | One restart would stop a sound running shard, and only `trust` could end that. |
| Seals among four or five servers too. | Those have recorders, so they would wait for less gain. That overlooked a recorder which is down. |

**Tests.** `two_old_disks_give_no_answer_although_etcd_is_full`, `sound_disks_go_on_once_a_full_etcd_has_caught_up_or_an_operator_has_spoken`, `the_status_says_that_a_full_etcd_records_nothing`.

**Cost.** Once a replica has been away beside a full etcd, a rebooted server is unready until etcd has room. If the power fails before then, or the seal's server dies for good, starts wait for an operator, with sound disks too.
Each of three servers reads its seal every 6.4 s. A start makes one more call, and the status two.

**What is left.** Among three servers, [the writes that etcd never heard of](three-servers-forget-what-only-two-knew.md#what-is-only-a-trade-off), which include those beside an etcd that was full before the seals were placed.

## Among four servers

**How it showed.** A shard's third and its only recorder were down, and etcd was full. It still gave warrants, so the pair saved ten keys. The pair booted on old disks, etcd got room, and all four started. A new gateway read the old value of each of the four keys that it tried. With an etcd that was not full, the shard stopped.

**Who found it.** A model that tested the seals, on real processes.

**Cause.** `sealing_servers` is empty from four active servers on, though the recorders may be down. So nothing marks the gap. Five servers run the same code, and were not tried.

**Fix.** The fault was that etcd let a pair go on whose writes it did not record. In format 13, from four servers, only those that keep a trace of the writes give warrants: the third replica, and a recorder whose saved record is recent. So this pair stops within 4 s of losing both, whatever state etcd is in. A cluster of format 12 has the bug until `oncue cluster upgrade`.
Seals could have covered these fleets too, but would have brought them the cost above, and [a replacement that waits](a-broken-seal-holds-up-a-replacement.md).

**Cost.** A pair whose third and recorders are all away stops, although etcd is up.

**Test.** `a_full_etcd_lets_no_pair_save_writes_that_old_disks_could_undo`. The model's `EtcdWarrants` is the former rule.
