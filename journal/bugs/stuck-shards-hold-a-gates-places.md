# Patient writes to stuck shards hold a gate's places

**How it showed.** On a simulated clock, nine of a server's ten shards took writes and answered none. At 3,000 writes a second, with half the sessions patient, the tenth shard had 15% of its writes refused.

**Cause.** The shards of a server share one window, and an attempt at a stuck one keeps its place until it ends. [The window grows for those](stuck-shards-close-a-gate.md), but only as they end.

**Fix.** Open. Not tried: leaving the attempts of a shard that is known to be stuck out of the count.

**Test.** `nor_do_patient_writes_to_all_the_other_shards_of_a_server`.
