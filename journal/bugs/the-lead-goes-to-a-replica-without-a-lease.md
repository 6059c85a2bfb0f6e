# The lead keeps going to a replica that has no lease

**This is open.**

**How it shows.** One replica was dead, and the shard's preferred leader could not reach the recorder. The third had a lease, but handed the lead over twice a second, without end. In 12 s there were about 40 terms, and 6% of the writes failed.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** A leader hands over to the replica of the first rank whether or not that has a lease.

**What is left to try.** Have a replica that lacks a lease tell its leader that the shard is better led elsewhere. That has not been tried.

**Test.** `the_lead_stays_with_the_only_replica_that_gets_warrants` is expected to fail.
