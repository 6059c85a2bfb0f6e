# Errors printed keys

**How it showed.** A private key whose lines a shell had joined was logged whole by both gateways, as decimal bytes. A secret that was given as a policy, map, names file or configuration was printed in the error.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** The errors of the PEM and TOML parsers quote the line at fault.

**Fix.** No PEM parser sees a line that `read_pem` has not checked, and its own errors give only a section's number. Such a key now simply works. Every TOML error goes through `explain_toml`, which gives the line, the column and the field. Knowing a secret by its first line was the other way, but it would have missed passwords, and keys without the comment. The other parsers of users' files were read: secrets, credentials, JSON and descriptors quote no line.

**Test.** `a_secret_that_is_given_in_place_of_another_file_is_not_printed`, `a_damaged_section_is_refused_and_not_quoted`.

**Cost.** An error in TOML no longer shows its line.
