# A rotation dropped the access list of the secret

**How it showed.** After `secret rotate` the group could read the secret, and the user named in its access list could not.

**Who found it.** An independent model's test.

**Cause.** The list was not copied, and its mask was taken for the group's mode.

**Fix.** The list is copied, for maps and credentials too, and a default list of the folder adds no reader. A secret whose reading group cannot be kept is not rewritten.

**What was rejected.** Declining every file with a list, which would leave no way to rotate it.

**Test.** `a_file_keeps_its_access_list_and_gains_none_from_its_folder` and `a_file_keeps_a_reading_group_that_its_writer_is_not_in`.

**Cost.** An owner outside the reading group of a secret must rotate it as root. A map that such a user changes names its former owner and group in an access list, since a refusal would stop repair. On a file system without lists it loses them.
