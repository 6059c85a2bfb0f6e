# A shard that is trusted for as long as it is stopped never goes on

**How it showed.** A move had been agreed, a replica that was to stay died, and the newcomer's machine rebooted. A test trusted the best replica for as long as the shard was stopped, and it did not go on within two minutes.
On crowded CPUs one shard was given 92 epochs in a row.

**Who found it.** A fault test that failed once, with `ONCUE_SEED=2170678359`.

**Cause.** Until its election was over, the chosen replica still said that it needed an operator, and to trust a replica. So `trust` was accepted again, and each new epoch emptied the other replica and began the election anew.
For a moment after the order, its server also showed the status from before it.

**Fix.** A chosen replica says that it was chosen, so `trust` declines while that one runs. Its status is published before the order is answered.

**Test.** `a_replica_that_was_chosen_asks_for_no_other_choice_while_the_shard_forms_again`. `a_stayer_that_dies_as_the_newcomer_reboots_stops_the_shard_and_loses_nothing` is unchanged, and runs in CI again. It also showed [a leaver that held up the choice](a-leaver-that-is-ahead-holds-up-trust.md).

**Cost.** To choose again before the shard has formed, an operator must restart the chosen server.
