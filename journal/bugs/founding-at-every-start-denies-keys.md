# A program that founded at every start took unmounted disks for an empty store

**How it showed.** `Server::found`, which the first example called at every start, began a first epoch on any empty replica. Three disks that were
not mounted then answered "not found" for every saved key.

**Who found it.** The review of `98c567c`.

**Cause.** It left no trace in the map, so nothing but the disks said that the cluster had been founded.

**Fix.** `Server::found` is gone. `oncue_fleet::found` is what the command runs, and the examples and tests use it. It writes the epochs in the map,
and empty disks under such a map are an error.

**Test.** `a_program_that_founds_at_every_start_does_not_take_empty_disks_for_a_new_store`.

**Cost.** A program that links the store in needs a file for its map, and `oncue-fleet`.
