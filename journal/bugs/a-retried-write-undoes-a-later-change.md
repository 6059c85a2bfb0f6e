# A retried write undoes a later change

**Mended from format 14 on, where [a write in doubt fails](../rivals.md).** `a_retried_write_undoes_no_delete_however_many_changes_follow_that` passes. The rest of this page is of format 13.

**How it showed.** A gateway was cut off for 3 s with a `noreply` set in hand. The key was `DELETED` through another gateway 2 s later. After the cut it had the old value again. twemproxy does the same.

**Who found it.** An independent model's test of `0d5881fc`, on real processes.

**Cause.** A write is retried for a minute, and a shard knew nothing of when it had begun, or of deleted keys.

**Fix.** [A shard remembers its last changes](../late-writes.md), and a write that one of them has overtaken does not run.

**Tests.** `a_retried_write_gives_way_only_where_it_would_have_left_no_trace` and the others in `late_writes.rs`, the search `random_faults_have_waiting_writes_give_way_to_later_ones_and_to_no_others`, and the mixed recorder's `rivals.rs`.

**What is left.** The write still lands if:

- The shard has had more writes since the later change than it remembers. `a_retried_write_undoes_no_delete_however_many_changes_follow_that` is expected to fail.
- The cluster has format 12, or either write comes from a program that runs `0d5881fc` or has a map of that format.
- Log time has been set by wall clocks since the later change, as after a power cut, or has slipped. Or a volatile shard has begun again.
- Its gateway had no stamp when it began, as at its first write to the shard, and the shard's leader has changed since the later change.
- The later change depended on the old value, as `incr`, `append`, `touch`, `cas` and `md I` do, or it is an `add` and the late write stores.
- An earlier write of its own gateway to the key has landed after the later change.

Failing a write that cannot be judged would lose it in every long outage of a busy shard, so it runs.
