# A late write undoes a confirmed change

**How it showed.** In twelve ways, on real processes. With pymemcache's defaults, one cut or pause of a gateway undid 40 of 40 confirmed changes.

| the waiting write | what went wrong |
|---|---|
| lay in a paused gateway's socket | It counted from its reading. |
| met a later `cas`, `incr` or `append` | Those overtook nothing. |
| was its gateway's first, lay in the intake, or followed one slow answer | It had no stamp, and gave way only within a term. |
| met a change from a connection in use, or from a gateway with a slow clock | That change was dated too early. |
| followed a write that had timed out and never ran | It had to follow that write, so the search stopped. |
| met a later write that was itself skipped | A skipped write protected nothing. |
| was the later one, at a gateway with a fast clock, or beside a write behind unread replies | It was skipped, and its fence passed. |

**Who found it.** Three models that wrote none of the code.

**Cause.** A write in any doubt ran, and dates from several clocks decided what was in doubt.

**Fix.** [A late write runs only if its shard shows no rival](../rivals.md), by log positions, and otherwise fails.

**Tests.** Those in `late_writes/rivals.rs` of the simulation, with the search `random_faults_have_no_late_write_undo_a_rival_and_none_fail_without_one`, whose check the combined search has too. The gateway has those of `stalls.rs` and `tests/unread.rs`.

**Cost.** Format 14, and [writes that fail needlessly](../rivals.md#what-it-costs).
