# The `can-stop` of `0d5881fc` passes where the stop stops every shard

**How it showed.** With format 13, a map file and the only recorder down, the old command said that a server could stop.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** That release takes a map file to need no leases, and new servers granted its reservation.

**Fix.** A reservation names the newest format that its caller knows, and a server denies one that is older than its map's. It denies one that names none if its cluster takes leases from recorders. The command also checks the map's format itself.

**Test.** `a_can_stop_that_names_no_format_gets_no_reservation`.

**Cost.** The command of 0.2.0 sends the same bytes, so it is denied too. To go back to 0.2.0, ask each server's `/can-stop`, or keep this release's program for the command. Denying only from a later format would have spared that, and left the bug in every cluster that has yet to raise its format.
