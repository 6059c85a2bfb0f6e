# Tests that were loosened on the way to `0be6ce6b`

A model's review of the commits since `67ca83f` listed 23 changes that made a test ask less, [as an earlier review had](strict-tests.md). Where the table gives a result, the old form was taken from the history and run on today's code.
The machine had two to twenty times more work than CPUs, so tests that depend on speed could not be judged. Their rows are open, and they do not run in CI.

Another model has checked the rows that call an old test wrong, or its mechanism gone. It upheld 12, 13, 14, 16, 17, 21 and the parts of 23 that it ran, but not 20.

| | test | what it had become | what it is now |
|---|---|---|---|
| 1 | two of restored images | given a steward | Not judged here. It belongs to [that bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). |
| 2 | two of a restart beside a dead replica | 400 ms and a lease | **Both fail** at their first seed. One is marked: [such a restart waits](bugs/a-restart-beside-a-dead-replica-waits.md). |
| 3 | three of expiry through an outage | softer faults | **All fail**, since the shard waits, and not by a wrong answer. Two are one marked test of the same bug. `restart_waits.rs` also has all three with their first faults, after which the last replica returns. Those pass. |
| 4 | silent witnesses | one witness's disk is emptied | **Restored**, and passed 7 runs of 7. The emptied disk is a test of its own. Among seven servers or more, a few silent ones can still be passed over. |
| 5 | the fuzzer's nonces | a forged server's sessions are checked one by one | **Open.** The old check is not put back, since the product has not changed, and a fix needs a longer header. [The manual](../docs/security-reference.md#the-construction) states the limit again. |
| 6 | `Rot::strike` | spares `owner` | **The old form was wrong.** It needs a server to take a folder that names nobody, which [was a bug](bugs/a-folder-without-an-owner-is-taken.md). `servers_come_back_with_a_corrupt_owner_file` harms `owner` alone under load, and has a folder that is harmed all over named by an operator. `a_server_whose_log_and_owner_file_are_corrupt_exits_until_it_is_named` starts one with both harms and no name. |
| 7 | uplinks with their usual buffers | 0.35 and 0.25, and then marked | **Restored** to 0.4 and 0.3, and not run. It is still the marked test of [its bug](bugs/full-uplinks-collapse.md). |
| 8 | background pages are shed first | no case at 200% | **Restored**, and passes. |
| 9 | a stall begins no overload | removed | **Fails**, and is marked: [a short stall begins one](bugs/a-short-stall-begins-an-overload.md). |
| 10 | two of overload | marked | **Open**, as known issues. |
| 11 | a swamped server | simulated | **Open.** The real form is back, as `a_real_swamped_server_*`. On eight CPUs of its own it **fails**: 8% time out, nearly all in callers that were too busy to send them. It is a marked test of [that bug](bugs/overload-ends-in-timeouts.md). |
| 12 | news of an overload's end | 200% for 300 ms, not 130% for 75 | **The old load no longer sets the scene.** It fails where it expects the idle caller to be cut off still. Neither is, so there is no old cutoff to lift. The checks are the same. |
| 13 | a sender that only stalled | 5 expired leases, not 50 | **The old count is wrong**, and fails. Calls of one rank now share leases. The count only shows that the stall struck, and calls of fifty ranks still reach 50. Both cases allow no probation. |
| 14 | a neighbour within its share | 60% of its share, not 80% | **Restored**, and passes. At first 99% were lost, since the test booked 500 µs of work in a lump just before the server looked, so 80% read as 90%, which is full. It now books the same work evenly. The test that was removed wanted a neighbour within its share to be refused, which is now forbidden. |
| 15 | a light load beside tonic | one case, with a margin of a quarter and 2.5% | **Open.** Both cases are back with 1%, as `a_light_load_loses_no_more_pages_than_on_tonic`. It **fails**, and is marked: [a quota costs pages](bugs/a-cpu-quota-costs-more-pages-than-on-tonic.md). |
| 16 | a probe needs no grant; one cache's methods | removed | **Their mechanisms are gone.** `a_deferred_request_comes_back_by_one_grant_and_not_by_its_probes` has the opposite rule. Access now goes by the shard's cache, as `a_cluster_runs_on_credentials_*` checks for reads, writes and scans. It sends no bare barrier, which the old test did. |
| 17 | a stall and being past shedding | removed | **Its mechanism is gone**, with the old controller. Row 9 asks the like of today's, and fails. |
| 18 | two of bulk loads | one removed; 30 s, not 20 | The 20 s are **restored**: it takes 2.2 s under load. The other is **open**, as [a known issue](bugs/a-bulk-load-loses-writes-to-stalls.md) with its own marked test. |
| 19 | a full volatile cache holds up no repair | on real servers | **Restored** on real servers, with a death, and passes. |
| 20 | the model of confirmation | two writes, not three | **Restored** to three writes, at any time before or after the image, and passes in 8.3 million states. `42867352` had cut it to one. |
| 21 | an old disk with the latest term | packets in flight are lost | **That only sets the scene.** Without it the old pair is never confirmed, so the test fails before the election that it is about. |
| 22 | a secret's mode | 644 is refused, not 640 | **Left.** The release lets a secret's group read it, and refusing that now would stop servers that follow its manual. |
| 23 | a probe that crosses its answer | 730 µs, not 750 | **Restored**, and passes. |
| | grants for a page | 14, not 12, and no case of 16,000 bytes | **In part:** 12 for 300 bytes, and 13 for 1,000, which is what it takes. Requests over 4 KiB get a grant each since `e3c2dc84`: 100, where 80 were allowed. That is a cost, and no promise. |
| | the binary comparison | 2,000 rounds, and no unknown opcode | The 3,000 are **restored**. The opcode **was wrong**: after an unknown one with a key, memcached itself does not answer the next request. `a_bad_binary_request_is_skipped_whole_*` checks ours. |
| | an oversized `noreply` set | not counted | **It moved**, to `a_noreply_write_that_is_too_large_closes_its_connection`, which checks the count. |
