# A lease has no winner

**How it showed.** If the `mg` that won a lease or a stale value ended as `timeout`, every later client got `Z`, and none computed the value until it expired.

**Who found it.** It was a stated limit.

**Cause.** The gateway gave the write up at its deadline, and so never learned that it had won.

**Fix.** A claim that may have run is followed to its outcome for a minute, while its client gets `timeout` as before. If it won, the gateway deletes the lease's empty value, or clears the claim of any other.
Both name the version, so a value stored meanwhile stays. Releasing without the outcome would have been simpler, but could release another client's claim, and make two winners.

**Test.** `a_claim_whose_winner_timed_out_is_released`, `a_released_claim_can_be_won_again`.

**Cost.** One more write after such a timeout. The claim still stays if the gateway dies first.
