# Versions outgrew a client's 32 bits at once

**How it showed.** The first fix of [repeated versions](versions-repeat-when-the-log-goes-back.md) made `meta_memcache_works` fail: a second `cas` with the same version was stored.

**Who found it.** A reviewer who attacked the fixes.

**Cause.** Each leader skipped up to 2³⁶ versions. meta-memcache holds a version in 32 bits, reads a longer one as none, and then writes with no condition.

**Fix.** A span skips less than a 1,024th of what is left of 2³¹, or than 2¹⁶ if that is more. An epoch adds 2²⁶ to the counter, whatever it stands at.

**Test.** `versions_fit_in_32_bits_after_many_leaders_and_epochs`, `an_epoch_skips_what_it_gave_up_however_old_its_shard_is` and `meta_memcache_works`.

**Cost.** Where chance decides, a stale `cas` matches once in 2¹⁶ to 2²¹, and not once in 2³⁶. A shard that has had thousands of leaders passes 32 bits after about two billion writes,
where it took four. memcached's own versions pass them after four billion.
