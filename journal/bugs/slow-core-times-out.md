# A very slow core saved writes late, instead of refusing them

**How it showed.** In simulation, a shard whose core needs 0.2 ms for each write had 16% of its writes time out in an overload.

**Who found it.** The review of `98c567c`.

**Cause.** A round of up to 16 writes was taken to show the disks and the network alone. On such a core it takes 3.2 ms to apply, so the window grew,
little was shed, and the forecast left the applying out. A smaller count for all cores fails where it is a link that is slow.

**Fix.** A replica that has more to do times its applying, by when it next has a turn. A small round is one that applies in 0.8 ms, up to 16 writes.
Also, a shard that finished a round in the last 50 ms no longer counts as idle, so it checks its writes' deadlines.

**Test.** `so_does_one_whose_cores_are_very_slow`, unchanged.

**Cost.** Not measured by itself.
