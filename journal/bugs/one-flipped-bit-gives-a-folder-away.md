# One flipped bit lets another server take a folder

**How it showed.** One bit of a real server's log was flipped, in its first batch or in the first of its `.rewrite` file. Another server was started on that folder by mistake, and ran. The owner was then refused.

**Who found it.** A tester of [the fix](a-value-says-whose-a-damaged-folder-is.md) that brought the first of those two cases. The second is older.

**Cause.** Only the log said whose a folder is, and only once. What lies after damage cannot be believed without a tally from before it.

**Fix.** Once the log names a server, its start also writes the small file `owner`, with a checksum. That is asked only if the log names nobody. One that is missing or damaged counts for nothing, and a start that has no room for it goes on. The disk format is the same.

**Test.** `a_folder_whose_log_no_longer_names_its_owner_is_refused_to_another_server`, `a_record_of_the_owner_that_is_damaged_or_that_the_log_contradicts_stops_no_start`.

**Cost.** One more file, and two flushes at a folder's first start. A folder that had lost both records could [still be taken](a-folder-without-an-owner-is-taken.md).
