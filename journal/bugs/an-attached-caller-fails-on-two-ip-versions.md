# An attached service could not call a name that has both IP versions

**How it showed.** A name listed an IPv4 and an IPv6 address, and the host had only IPv4. All 100 reads failed, where a linked caller had all answered.

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** A caller leaves out the addresses that its client refuses. An attached client refuses none, and its host then failed the whole call for one of them.

**Fix.** The host leaves those out, and fails the call only if none is left. A pool also passes over them as it draws, or all eight could be such. To refuse them when the shard is made would not do, since a service usually finds its names before it has attached.

**Test.** `replicas_of_the_other_ip_version_are_left_out`.

**Cost.** One more shared read in each draw from a pool of over eight. Not measured.
