# A third replica gave up entries that nobody vouched for

**How it showed.** In the simulation, [two restored images](restored-images-pass-once-their-fork-is-forgotten.md) had no hash left by which to judge their third. It set its saved writes aside, and followed them.

**Who found it.** It was a known issue, with two marked tests.

**Cause.** A sound replica that is lost just as it has a snapshot looked the same, so neither was stopped.

**Fix.** A whole disk now stops, and keeps its log, if the sender of a snapshot cannot tell that it has all that the disk has applied. The other two go on, since nothing is known against them.
That alone would have stopped a sound replica for one crash in a catch-up. So a leader also pins the entry at which it sends a snapshot, and a remembered entry now vouches for a log.

**Test.** `with_nobody_outside_a_restored_image_whose_fellow_is_dead_is_not_followed` and `with_nobody_outside_images_from_the_midst_of_a_catch_up_are_not_followed` now pass unchanged.
`a_log_that_is_not_shown_to_be_part_of_a_snapshot_is_set_aside_first` demanded the old behaviour. Its case is now `a_replica_that_is_lost_just_as_it_has_a_snapshot_is_vouched_for_long_after`, which demands that it goes on with nothing set aside. Two new tests beside it have a whole and a damaged disk that nobody vouches for.

**Cost.** A sound replica needs an operator if it is lost between saving a snapshot and acknowledging it, the shard writes 32,768 entries, and the pin is lost too. That takes later pins of 32,768 entries, or a leader that loses the lead before it has pinned.
A snapshot may end a span, at most once in 10 s or 4,096 entries. A fork that a remembered entry misses, once in 65,536, no longer leaves a copy.
