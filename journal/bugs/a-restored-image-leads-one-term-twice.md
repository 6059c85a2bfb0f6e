# A restored image could lead one term twice, and saved writes were lost

**How it showed.** In seed 4380 of `random_restores_of_one_stopped_server_break_no_promise`, a client had seen writes that the shard no longer had. That search had never been run to seed 12,000.

**Who found it.** That search, at `787bac6c`.

**Cause.** One machine was restored twice. It won term 3, logged entries that reached nobody, and was imaged. It then went back to an earlier image, and asked for term 3 again. Its peer repeated its vote, and the two saved seven writes.
Then the machine was restored from the later image. That disk was seen to be bad, but its log of term 3 was the longer one, so it won the next recovery election.

**What failed.** We first had a starting replica take on its peers' term. That lost writes in `a_rolled_back_pair_that_reboots_loses_nothing_beside_a_third_that_logged_the_winners_entry`, since a low term is how a peer tells that a disk has forgotten a vote.

**Fix.** A replica saves its peers' latest term as its start is confirmed, and neither counts nor casts a vote for that term or an earlier one. Recovery elections already refused a second vote.

A model that read the first fix found two holes, and both then lost writes in a test. The replica could still vote for another in that term. And the term was kept only in memory, so one more restart forgot it.
It also [went on before that flush](a-start-is-confirmed-before-its-flush.md).

**Test.** `a_restored_image_that_restarts_still_shuns_the_term_of_a_forgotten_life` is the restart, and `a_restored_image_elects_no_other_in_the_term_of_a_life_that_it_has_forgotten` is the vote.
`a_restored_image_does_not_lead_the_term_of_a_life_that_it_has_forgotten` is that seed, and later changes have made it miss the case. `random_restores_just_after_elections_have_no_term_led_twice` finds it in several of the default seeds. The rule is not in the model.

**Cost.** A restarted replica that is a term behind may need one more election to lead.
