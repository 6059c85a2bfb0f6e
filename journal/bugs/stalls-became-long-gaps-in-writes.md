# Short stalls became long gaps in writes

**How it showed.** On `faults`, a shard's longest time without a saved write was 54 to 158 ms on quiet machines, and 1.0 to 1.5 s under heavy steal. It came within 3 s of a server's return with an old or empty disk, with no election.

**Who found it.** The benchmark's probes. `db084fc7` then logged every refusal, long turn and long flush during each gap, on a crowded machine.

**Cause.** Cores stalled for 20 to 100 ms, and four things made that longer.

1. Callers' gates made most of the refusals, and nine in ten in gaps of seconds. After one slow save a gate refused every write for 100 ms.
2. A leader takes three slow rounds for a trend, and then refuses writes as late until it has been idle for 50 ms. But any number of small rounds can be under way, so one stall made three.
3. The links keep snapshots apart from heartbeats and entries, but the engine's inbox put them in one queue. On a starved server that was being filled, envelopes waited up to 1.4 s.
4. The lead returned to a server as soon as one shard had caught up, while the others' snapshots filled its cores and disk. This one is read from the code, and from which shards had the gaps.

We had guessed that snapshots held up the log's flushes. The traces showed no flush of over 50 ms among their longest waits.

**Fix.** The rounds that one stall holds up count as two at most. An engine's own thread takes in one chunk at a time, and all else passes those that wait.
The lead returns once no replica on that server is catching up, and is not offered to a server that has been found silent. Gates were mended apart from this.

**Tests.** `a_stall_that_holds_up_many_small_rounds_costs_no_write_after_it`, in which 27 of 89 writes were refused before; `the_lead_returns_to_a_server_only_once_all_its_replicas_have_caught_up`;
and `news_passes_the_chores_that_wait_and_all_of_those_are_done`, which has no real snapshot.

**Result.** With all of it, three quiet runs of `94124d1f` had longest gaps of 51, 54 and 45 ms, where six earlier ones on another guest had 30 to 110. The changes were not timed apart. The target of 30 is missed, and those gaps still follow a server's return.
On a machine with three times more work than CPUs, where only 2% of all calls were in time, gaps were still 3 to 5 s. There the [gates close](gates-close-on-servers-that-wait-for-cpus.md), which is open.

**Cost.** A server that is being filled gets no lead back until it is full, so its peers lead more for that long.
