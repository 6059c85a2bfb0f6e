# A restart beside a dead replica can wait

This is open, and is the price of [confirming a start](../confirming-a-start.md).

**How it showed.** One replica dies, and another crashes before it has noticed. If the second is back at once, writes do not resume within the 400 ms that they once took. If either is back only after 8 s, the shard serves nothing until the other is too, although two replicas with sound disks run.

**Who found it.** A model that [put back five tests](../restored-tests.md) whose limits and faults had been changed to fit the rule.

**Cause.** A start may be from a restored image. The silent replica may be cut off and not dead, and may have saved writes with another life of the one that starts. So a start outwaits that replica's lease, and a peer whose own lease is over cannot confirm it alone.

**What was tried.** Going on at once is what gave old values from one restored machine. [The rule's page](../confirming-a-start.md#what-cannot-be-had) argues that among three servers some order of faults must wait. Asking a server outside the shard has not been tried.

**Tests.** `a_proved_restart_just_after_a_death_goes_on_at_once` and `two_replicas_with_sound_disks_serve_whichever_of_the_deaths_came_first` are expected to fail. The two beside them pass, and show that values expire rightly through such a wait.
