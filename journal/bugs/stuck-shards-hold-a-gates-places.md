# Patient writes to stuck shards held a gate's places

**How it showed.** On a simulated clock, nine of a server's ten shards took writes and answered none. At 3,000 writes a second, with half the sessions patient, the tenth shard had 15% of its writes refused.

**Who found it.** Not recorded.

**Cause.** The shards of a server share one window, and an attempt at a stuck one keeps its place until it ends. [The window grew for those](stuck-shards-close-a-gate.md), but only as they ended.

**Fix.** A stuck shard's attempts are left out of the count, and it has four places of its own. Without that bound its repeated attempts flooded the server. Until it is known to be stuck, other shards may pass a gate of any size.

**Test.** `nor_do_patient_writes_to_all_the_other_shards_of_a_server`.

**Cost.** A stuck shard's further writes wait at the gate until it saves one. It was not measured on real processes.
