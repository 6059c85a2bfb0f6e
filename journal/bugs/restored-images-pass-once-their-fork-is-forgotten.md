# Restored images pass once they have forgotten where they forked

**How it showed.** In the simulation, two machines are restored from images of their memory, and are not told so. Their third was already away, or far behind, when the images were taken. They write more than 32,768 entries.
A client whose last position is among the first 1,024 entries that they lost is then answered, if no writer with a lost position has called meanwhile. A third that stopped there, in the midst of catching up, sets its log aside and follows.
Later positions of the span pass too after 33 million entries, and so do pinned ones whose room later pins have taken.
So does a token that its session gives up for a later one of the same span, as it does once sixteen are waiting to be checked.
Versions [repeat](versions-repeat-when-the-log-goes-back.md) until the span ends, which matters to a client that holds one without its position.
So does the lesser of two answers that one session gets at once, from the pair and from a third that is cut off.

**Cause.** The pair remembers nothing of the entries by which the two logs differ there, and nothing told it that those were worth keeping.

**Fix.** None can be whole: [the promises](../../docs/promises.md#what-no-replica-can-tell) have the argument. [What was tried, and stays](restored-images-pass-within-their-span.md) covers all but this.
Refusing what cannot be checked would refuse every sound token and idle session after 32,768 writes, and stop a sound shard whose third died as it was filled.
The clocks of the pair are in its images, and so are those of any clients on the same machines. A host that its hypervisor tells of the restore exits, and none of this arises.

**Test.** `restored_images_answer_no_position_next_to_a_fork_that_they_have_forgotten` and `restored_images_that_have_forgotten_their_fork_are_not_followed`, both expected to fail.

**Cost.** None.
