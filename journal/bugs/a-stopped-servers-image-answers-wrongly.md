# One restored image of a stopped server gave old values

**How it showed.** A server was stopped before its machine was imaged, as the manual advises. It ran again and saved writes with a second server, while the third was paused. The second crashed, and the first was restored. All 30 keys then read their old values.

**Who found it.** A review of `67ca83f`, which copied the data folder and the flush counter. No hypervisor was used.

**Cause.** The counter in tmpfs is part of the image, so the disk was proved. The third server had heard nothing, and still confirmed the start.

**Fix.** A proved start takes no part in Raft until both peers have answered, or one that [can have missed no life of it](../confirming-a-start.md).

That left a server that is killed, which has no time to name a peer. Either could confirm it for two seconds, and an image that ran and was restored in that time still lost writes.
Those two seconds are now [a lease, which the replica outwaits](../confirming-a-start.md#making-the-two-seconds-a-lease).

**Test.** `a_restored_image_of_a_stopped_server_goes_on_only_with_the_replica_that_knows_better`, `an_image_of_a_server_that_was_killed_waits_however_quick_the_restore_is`, and the rest of `simulation/stopped_image.rs`.

**Cost.** A server that was already down when a second died may be unable to go on without that one. `trust` lets it. One that crashes just as a second dies goes on 2.1 s after its restart, where it took a tenth of a second.
