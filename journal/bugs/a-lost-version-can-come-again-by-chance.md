# A lost version can come again by chance

This is open.

**How it showed.** Two logs begin from one state, and each stores one value. For one of the two million skips that the second's leader can draw, both values have the same version. A `cas` from the lost log then matches.

**Who found it.** It was the stated cost of [keeping versions within 32 bits](versions-outgrow-32-bits.md).

**Cause.** A shard whose disks have gone back has the same state whichever versions its lost log gave out. So whatever it picks, there is a history in which that was used.

**What was tried.** Skips of up to 2³⁶ made it a million times rarer, but meta-memcache then lost the condition of every `cas`. A wall clock in the version would not fit in 32 bits either.

**Test.** `a_log_that_has_gone_back_takes_no_stale_cas_whatever_its_leader_draws` is expected to fail.
