# A late envelope condemns a sound disk

**How it showed.** At seed 3443 of the random search, a power cut and one old disk left the shard waiting for `--force`.

**Who found it.** The review of `98c567c`, with the random search.

**Cause.** A follower that had not heard a rebooted peer still knew its former life, which had once answered it. When it came to lead, one late envelope of that life made it admit the dead disk.
The living replica then took its own for old.

**Fix.** Only an answer to an envelope that was sent since the lead was won counts, and a disk that the marks show to be replaced is never admitted.

**Test.** `a_late_envelope_of_a_dead_life_does_not_condemn_its_successors_disk` and `a_power_cut_and_one_old_disk_after_a_late_envelope_stop_no_shard`.

**Cost.** A new leader admits a waiting disk up to two beats later. Not measured.
