# Credentials that were issued to a new folder revoked nothing

**How it showed.** A server's last caller was taken off its list. The command passed and wrote no file for that server, so the caller was still answered.

**Who found it.** An independent model's test, on real processes.

**Cause.** A workload that was in no pair was found only by its old file.

**Fix.** Each workload that has a table gets a file. One that is in neither the policy nor the folder cannot be known, which the manual says.

**Test.** `a_server_that_has_lost_its_last_caller_gets_a_credential_in_a_new_folder`.

**Cost.** None.
