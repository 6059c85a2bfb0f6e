# One death in a move stops a shard

**How it showed.** If one of the two replicas that stay died for good between the proposal of the new roster and the newcomer's admission, the shard stopped until `trust --force`.
No saved write was lost, and nothing was answered wrongly.

**Who found it.** The review of `98c567c`.

**Cause.** The two stayers had to commit both entries between themselves.

**Fix.** The leaver and the newcomer together stand in for a stayer, as in Raft's joint consensus.
- Both stayers and the newcomer first flush an *invitation*. The roster's entry then names the newcomer's disk.
- Whoever has that entry needs a majority of the old roster and one of the new. Either of the two that share the rank may have the longest log, so the leaver may lead before the commit, and the newcomer after it.
- The named disk votes and counts from then on, and so helps to commit its own admission.
- A replica with an open invitation needs the newcomer's vote too in a recovery election. The newcomer compares logs if it has the roster's entry, and from that entry on it is sent only what two others have.
- A dead leaver still goes without waiting for the fill, by the old rule, unless there has been an invitation.

Four simpler forms failed.

| | |
|---|---|
| recovery elections as they were | One stayer goes on with the newcomer, and comes back with an old disk. The other, which never learned of the commit, recovers with it and the leaver. The model gave a term two leaders. |
| no invitation | The other stayer may not even have the roster's entry, and then nothing tells it to ask the newcomer. |
| a dead leaver always goes at once | A stayer's former disk has an earlier proposal that names the newcomer. It hears of the roster, and the two go on as a second shard. The model found this. |
| the newcomer is sent the whole log | It had an entry that only the leader had had. With that disk bad, it voted for nobody. The simulation found this. |

The fix brought three bugs of its own, which the simulation showed. The model has none of them: it restores no image of a newcomer, and has no timers or status.

| | now | test |
|---|---|---|
| Marks stopped only a replica that was admitted. So a restored image of a newcomer, from during its fill, elected a stayer that lagged, and saved writes were lost. | It does not stand in while it is short of a mark that follows its own admission. | `a_restored_image_of_a_newcomer_does_not_stand_in` |
| A leaver that one stayer followed kept the lead for ever, though it could commit nothing. No recovery election came. | A leader must be followed by a majority of both rosters. | `a_leaver_that_cannot_commit_gives_up_the_lead` |
| A member without the invitation said that it was catching up, while the others waited for a dead newcomer. So `trust` declined. | Standings name the newcomer that is awaited. | `a_member_that_lacks_the_invitation_*` |

As with any restored image, marks cannot tell if the stayer has heard of nothing later, here since before the newcomer was admitted.

**Test.** `a_shard_goes_on_by_itself_if_a_stayer_dies_at_any_moment_of_a_move`, `a_shard_goes_on_whoever_has_heard_the_last_words_of_a_stayer`, `the_old_roster_does_not_recover_without_a_newcomer_that_may_have_saved_writes`,
`random_faults_in_the_last_moments_of_a_move_break_no_promise`, `no_one_death_stops_a_move_that_is_called_off_or_follows_another`,
and on real servers `a_stayer_that_dies_once_a_move_is_agreed_stops_no_shard`. The model has the rule, and seven weaker ones that fail. It has no twin of the newcomer.

**Cost.** The messages, the log's entries and the snapshots change. From the invitation until the move is settled, a recovery election needs four servers, where it needed three; `shard status` names the fourth.
A move waits for one flush of the newcomer's, which was not measured.
