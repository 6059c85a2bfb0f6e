# Asserting the rules at every simulated step

**The problem.** The store's searches checked only what clients see. A term that was led twice showed only once later faults made a client notice, which [took seed 4380](bugs/a-restored-image-leads-one-term-twice.md), and CI runs 400.

**What is asserted,** after each step of each server, in `crates/store/tests/simulation/rules.rs`:

- One life leads each term.
- Each committed index has one hash.
- The last committed entry is on a majority's disks. A disk counts for what a fault took from it, and not for what its own replica removed.
- A volatile shard commits nothing that was proposed after a later epoch had committed something.
- No vote or acknowledgement is sent that the simulated disk does not back.

Tests that make two logs on purpose turn the first four off from that moment.

**What failed.**

- Counting every entry that a save removes failed in about one seed of ten, wrongly. A start cuts a damaged log back, and that loss is the fault's.
- A lone replica does lead a term twice (seed 135), since it wins before its own vote is flushed. It commits nothing until then, so a lead counts from that flush.
- The rules alone did not find the bug of seed 4380 within 400 seeds of the search of restores, with its fix taken out. That search seldom restores a machine in the moment after an election.
  A second search does so on purpose, and without the fix it fails at seeds 19, 87, 93, 105 and 120.

**Flushing first** was a convention: each module that changed the promises had to ask for a save. Now `saving.rs` compares the promises with the last that were saved, and a new field counts unless it is listed as a hint.
Every vote and acknowledgement passes one function there, which holds it behind that save. An assertion in its place would have stopped a replica that only had to wait.
It costs a comparison of the promises in each turn, and a few more flushes at a start. Speed was not measured.

**A test that was wrong.** `writes_are_busy_while_two_replicas_snapshots_are_behind` wanted a follower that takes no entries to stay readable. That held only if no entry was on its way as the two followers said so, and the new flushes shifted its one seed to such a moment.
A replica that lacks a committed entry must refuse reads. The test now has ten seeds. It wants all three readable if the shard was idle at that moment, and otherwise exactly those that lack nothing.
