# Restored images pass once they have forgotten where they forked

**How it showed.** In the simulation, two machines are restored from images of their memory, and are not told so. Their third was already away, or far behind, when the images were taken. They write more than 32,768 entries.
A client whose last position is among the first 1,024 entries that they lost is then answered. That is so unless a sign came within about 16,384 entries of it: a client with a lost position, a pause of the leader, or a step forward of its wall clock.
A later sign is of no help, and nor is one whose leader loses the lead for good before it has ended its span.
Later positions of the span pass too after 33 million entries, and so do pinned ones whose room later pins have taken.
So does a token that its session gives up for a later one of the same span, as it does once sixteen are waiting to be checked.
Versions [repeat](versions-repeat-when-the-log-goes-back.md) until the span ends, which matters to a client that holds one without its position.
So does the lesser of two answers that one session gets at once, from the pair and from a third that is cut off.

Their third replica used to follow them too, which [is fixed](a-third-gives-up-what-nobody-vouches-for.md).

**Who found it.** Not recorded.

**Cause.** The pair remembers nothing of the entries by which the two logs differ there, and nothing told it that those were worth keeping.

**Fix.** [The stewards' record](../stewards-record.md) stops the pair, in all four cases below, if a server outside the shard has seen any of the lost entries.
With the map in etcd, so does [the entry that the pair stored there](three-servers-forget-what-only-two-knew.md) before it was restored. That was read only at a start. A leader that lacks a replica now reads it every 0.8 s, which is one more call to etcd, and holds it against its log. Images that write 32,768 entries before they reach etcd still pass.
`a_running_pair_stops_at_a_kept_entry_that_its_log_lacks_or_has_otherwise` gives running servers such an entry. No test restores a real machine beside etcd.
The rest of this page is about a shard with nobody outside.

There no fix can be whole: [restored images](../restored-images.md#what-no-replica-can-tell) has the argument. Three attempts stay, and cover all but this:
[fingerprints](restored-images-pass-within-their-span.md), [offers](a-third-follows-images-that-forgot-their-fork.md) and [doubts](restored-images-ignore-the-signs-of-a-restore.md).

A fourth was made in `332d70d`, and [taken back](a-clock-step-refuses-sound-clients.md): after a step of the wall clock, refusing what was written without a follower and can no longer be checked.
It closed the case of clocks that are put right late. But one dead server and a step of two seconds then gave sound clients errors until they were restarted, which is worse than a bug that takes two untold images.

These were weighed, and not made:
- Refusing whatever cannot be checked. That is every sound token and idle session after 32,768 writes, which is under a second of a busy shard.
- The same, but only for what was written while a follower was away. One dead server would then cost every session that was idle for that second its shard.
- Having such a session take a new position, with or without one error first. Its next read is the same wrong answer.
- Keeping more hashes. They take two bytes for each write, so any bound only moves the number.

## What is proved, and what is not

**A client that has seen nothing is misled among three servers with a map file, whatever the rule.**

1. s2 dies. At noon s0 and s1 are running, and a new client reads.
2. s2 dies. At noon images are taken of the memory, disks and clocks of s0 and s1. The two save more writes, and are then restored without being told. A new client reads.

From noon in the first, and from the restore in the second, the two machines are in the same state and get the same messages. They must answer in the first, and must have saved the writes in the second, since a shard goes on with one server dead. So the second gives an old value. Another model checked this proof, and agreed.

**From four servers it is narrowed, and not closed.** The images hold a warrant, which ends within 4 s by their own clocks. To renew it they must reach a recorder, which shows them its record, or their third replica. Until then the same two histories apply, unless every read waits for a recorder. That is a trade-off, and so are [the writes that no record has yet](three-servers-forget-what-only-two-knew.md#what-is-only-a-trade-off).

**That a client which saw the lost writes is misled is only a trade-off, so this issue stays open.** A sound pair writes a log L, and a client keeps its position at entry i. A restored pair writes another log that leaves the same state, and its client has a position at i from the log that was lost.
The pair's state is bounded, so once L is long enough, two logs that differ in their fingerprint at some i leave the same state. The same request then reaches the same state in both histories, from a sound client in one and from a misled one in the other.
But a rule may refuse both. That holds only against the choice that a position is honoured for ever, as another model's check pointed out. Refusing what cannot be checked would close it, and would fail every token and idle session that is 32,768 writes old.

A session that gets two answers of one span at once keeps only the greater. To keep both would take a lock, and a further position on the next call, whenever calls to a busy shard overlap. That is a trade-off too.

A host that its hypervisor tells of the restore exits, and none of this arises.

**Test.** All four pass beside a steward, in `tests/simulation/recorded.rs`. Each has a twin without one, `with_nobody_outside_*`. The first two twins cannot pass, and are expected to fail. The last two pass now, and their notes below are of earlier attempts.
- `restored_images_answer_no_position_next_to_a_fork_that_they_have_forgotten`. No fix can succeed. With no sign, the pair takes the very steps of a sound one, and a state of bounded size cannot tell every old position of its log from every other.
- `restored_images_whose_clocks_are_put_right_answer_no_position_that_they_cannot_check`. `332d70d` passed it, and was taken back. No other attempt can do better: the step comes after the hashes are gone, and a sound pair whose clocks are set is then in the same state. Whatever refuses this client refuses that pair's.
- `a_restored_image_whose_fellow_is_dead_is_not_followed`. Letting a leader judge without its fellow's word failed: the model in `tests/restart_model/offers.rs` shows a sound third accused, and the survivor here no longer leads.
  Then we let a replica judge alone if the third's term is one that it led itself. That passed this test and the other scenarios of forks, but was not kept. It would stop a shard on the word of one disk that has not heard from the other replica, and the model does not cover that, so it is not shown to be safe.
  Nor can it help if the dead one led. A sound third that the dead one had just filled looks the same to the survivor, so stopping or waiting would cost a sound shard its service for one dead server.
- `restored_images_from_the_midst_of_a_catch_up_are_not_followed`. Keeping the oldest pins, in place of the newest, passed this test, but was not kept. Ordinary faults would fill the room for good, and no later sign would pin anything.
  This case is not shown to be beyond a fix. Room of its own for the 16,384 entries after each rank's last offer might close it, for 32 KiB a rank. That is untried: offers are not in the log, so it needs a new kind of entry and a new disk format.

**Cost.** None.
