# A killed server's image passes if it is restored within two seconds

**How it showed.** In a cluster of three, a server was killed, and its folder and flush counter were copied. The third server was cut off. The first started again, and saved 30 keys with the second.
Both were killed, the copy was put back, and the cut was mended. All that took a quarter of a second, and all 30 keys then read as missing.

**Who found it.** An outside audit. It copied files, and used no hypervisor.

**Cause.** A server that is killed has named no peer. So either peer [may confirm its start](../confirming-a-start.md) for two seconds after its last contact, and here each confirms one start of the same disk.

**Fix.** None yet. A server that is stopped cleanly names one peer, and its image is refused however soon it is restored.
Without the two seconds, a server that crashes just after another has died would stop their shards. Choosing one peer in advance would close this, and stop the shards for which that peer is the one that died.

**Test.** `an_image_of_a_server_that_was_killed_waits_however_quick_the_restore_is`, which is expected to fail.

**Cost.** None.
