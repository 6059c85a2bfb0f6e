# An earlier release opens a folder that has later entries

**How it showed.** One server had not been given the upgraded map, and was then started on `0d5881fc`. It served, and 30 reads of one key gave two values, 15 times each.

**Who found it.** A model that wrote none of the code found it.

**Cause.** A folder's format followed only its own server's map, but a leader writes the format of the leader's map.

**Fix.** The disk asks the store for the format of each entry and snapshot, and raises the folder first. The folder's identity keeps its map's format apart, so the server still starts on that map, and still refuses one that has gone back.
The other option was for a leader to wait until every replica reports the format. A dead replica would then hold up the upgrade, and a report can be older than a restart.
No folder can stop an earlier release that was put back before the first later entry came. So a new format's entries must be ones that the release before cannot decode.

**Test.** `a_leaders_entry_of_format_13_raises_a_folder_whose_map_is_behind`.

**Cost.** One flush, once. Until a folder has the newest format, the log's thread decodes each entry once more. That was not measured.
