# A start hid a folder's damage from `shard export`

**How it showed.** A server started once on a damaged snapshot, or without its log, while its shard could not refill it. An export of its folder then lacked half of the keys, or had overwritten values, and exited with 0.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** A start puts damaged files away and leaves sound ones. The replica knows that it has lost data, but the export did not ask.

**Fix.** A replica whose disk is empty, damaged or old is a gap, so the export says so and fails. A log that only differs from another is not.
A tester who attacked that found that an old copy was missed. A replica now saves the mark that shows it to be old, and the export reads that.
Another found that 4 in 100 sound leavers' copies failed too, since a leaver that heard its successor's marks took its own disk for an old one. It no longer does: `a_leaver_that_hears_late_of_its_successor_does_not_take_its_own_disk_for_damaged`.

**Test.** `a_stopped_servers_folder_and_its_damaged_files_can_be_exported`, which has one more check, and `an_export_of_a_disk_that_its_server_found_to_be_old_says_so`.

**Cost.** An export also fails for a newcomer that is not yet admitted. Its keys are printed all the same.
