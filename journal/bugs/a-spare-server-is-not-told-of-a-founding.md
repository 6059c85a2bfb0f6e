# A spare server was not told of a founding

**How it showed.** A server that was in the first map as drained kept its mark of lost records after `oncue cluster found`. Had it become a recorder, a power cut before its first round could have stopped shards that had lost nothing.

**Who found it.** A model. How it did was not recorded.

**Cause.** An empty folder counts as one that has lost its records, until a founding says that the cluster is new. That told only the servers that take shards.

**Fix.** It tells every server that answers.

**Why not all.** To tell every server of the map would make a founding wait for a spare that is off.

**Test.** `a_spare_server_is_told_that_its_cluster_is_new`.

**Cost.** A spare that answers, but cannot save the news, fails the founding. One that is off keeps its mark.
