# The `can-stop` of `0d5881fc` passes where the stop stops every shard

**How it showed.** With format 13, a map file and the only recorder down, the old command said that a server could stop.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** That release takes a map file to need no leases, and new servers granted its reservation.

**Fix.** A reservation names the newest format that its caller knows, and a server denies one that is older than its map's. One that names none counts as 13, so it is denied from format 14. The command also checks the map's format itself.

The first fix denied it at format 13 too. But the command of 0.2.0 sends the same bytes, and a cluster that goes back to that release must be able to use it.

**Test.** `a_can_stop_gets_a_reservation_only_if_it_knows_the_maps_format`.

**What is left.** Until a cluster raises its format beyond 13, the command of `0d5881fc` can still pass wrongly. A server could call its recorders before it grants such a reservation, but that would be code only for a release that is no longer supported.
