# A damaged snapshot that is exported alone brings expired keys back

**How it showed.** A snapshot in `damaged/` had lost its first chunk. Its export gave all 9 expired keys a future expiry. It did fail, but said only that keys may be missing or out of date.

**Who found it.** A model that tested the operator's tools of `d64d0235`.

**Cause.** Expiries are in the log's time, and the date that ties that to the clock was in the lost chunk. Only the export of a whole folder took it from the log.

**Fix.** A lone snapshot takes it from the log of the folder around it. If there is none, nothing can say when the keys expire. To leave them out could lose the last copy of live ones, so the error says that every expiry is too late.

**Test.** `a_snapshot_that_has_lost_its_start_is_exported_with_its_folder`.

**Cost.** Such an export reads the folder's log.
