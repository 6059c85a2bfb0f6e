# A change made during a trial was never dated

**How it showed.** etcd was emptied, an old host restarted and made the key anew, and it was drained for a new division. Another old host returned 45 s later, and took callers to half a division for about 20 s. 3 runs of 3.

**Who found it.** A model that tested the transport, and had not written the names.

**Cause.** Only a key with no changes got a date. One change ended the trial without it, so any dated memory outranked the key for good. A trial that overruled another had the same fault.

**Fix.** Every division without a date gets one after it has been whole for 20 s. Until then a caller that knows a dated one treats it as on trial.

**An option that was turned down.** To date the change at once would let a spare that restarts and drains at an emptied etcd take the 20 s from all its live peers.

**Test.** `a_division_that_replaced_one_on_trial_is_on_trial_until_it_gets_its_date`.

**Cost.** One more write of such a key, also if an earlier release made it.
