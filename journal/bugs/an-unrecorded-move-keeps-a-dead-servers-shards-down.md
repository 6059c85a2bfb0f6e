# A move that the map lacks keeps a dead server's shards down

**How it showed.** A move committed, and the power failed before a steward had recorded it. A stayer did not boot, and was drained. All three of its shards, of seven, still had no warrant 90 s later, and only a stand-in ended that.

**Who found it.** A model that tested [write-offs](../dead-machines.md) on real processes. It met this once by chance, on 24 servers.

**Cause.** A recorder that has rebooted must catch up before it gives a warrant. It could not hear all of the shard's servers, since one was dead. It could not hear that every active server has its map, since a replica that is ahead of its map agrees with none. And a steward records a move only on the word of a ready leader, which needs a warrant. A stand-in broke that cycle by giving the warrants itself.

**Fix.** For a shard with a server that is written off, a recorder asks about that shard alone. It is sure once every active server and the shard's other servers know no later epoch, and no roster beyond the move that its map has asked for. `trust` hands an epoch to every active server, so this is what agreeing on the whole map showed, for one shard. A stand-in is believed with less: it and two replicas are enough.

| option | why not |
|---|---|
| Pass over the written-off server, and hear only the other two. | Those two may be an overruled pair. A stand-in is gone once the real server is back and trusted, but a write-off stays in an old map. One recorder with an old disk and that map would warrant the pair. |
| Record a move on the word of a replica that is not ready. | It changes who may edit the map, for every move. A replica that is ahead of its map for another reason would still stop the other shards. |

**Cost.** A recorder that is unsure of such a shard calls each active server once, and again in each round while that does not agree. The rule was argued, and is in no model. The combined search has no roll call, so it does not reach it.

**Tests.** `a_drain_ends_the_wait_although_the_power_failed_before_the_map_recorded_a_move` on real processes, and those of `canvass.rs`.

**Seen on the way, and left.** Without the fix, the pair still answered reads just after the drain, before it stopped for lack of a warrant. By the code, a recovery election asks for no warrant, and its winner gives the lead up only afterwards. That was not traced. A stand-in for the dead server that had the pair's map would give it warrants outright, so by that reading a write-off allows no more than the stand-in that it replaces.
