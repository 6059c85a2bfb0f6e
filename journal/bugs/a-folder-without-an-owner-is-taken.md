# A used folder that names no owner is taken by any server

**How it showed.** A bit was flipped in the first batch of a server's log, its `owner` file was deleted, and another server was started on the folder. That server ran.

**Who found it.** A review of `67ca83f` for ways to lose data.

**Cause.** A folder that named nobody counted as new, whatever else it held.

**Fix.** Such a folder is now accepted only if it shows that it never had a name: its log is sound from the first flush to the one in the stamp, or it has no stamp, no snapshot and no used log. That admits new folders, and those that `67ca83f` imported. Any other is refused and left alone, until an operator writes the server's name into `owner`.
So that this is rare, `owner` is now written before a new log is begun or a damaged one is moved away. An import writes it too, and each scrub restores it.

**Test.** `a_used_folder_that_names_no_owner_is_refused_until_an_operator_names_one`, `a_first_start_that_a_power_cut_tore_does_not_lock_its_server_out`.

**Cost.** A server whose log and `owner` are both damaged no longer comes back by itself. The fault tests' `Rot::strike` therefore leaves `owner` alone, and damages the files that it did before that one existed.
