# Another user could pose as the host

**How it showed.** A service attached at a socket that another user had laid in a folder such as `/tmp`, so that user could have called its handlers and answered its calls.
A host also listened in another user's folder there, where a link in its socket's place could have had it open any of its files to all.

**Who found it.** The review of `98c567c` noted that a service did not check who owns its socket. Who found the host's part is not recorded.

**Cause.** The socket's path was not held to [the rules for files](../../docs/security-reference.md#files).

**Fix.** Both sides check the path. The service does so once it is connected, and requires that whoever listens is the socket's owner, its own user, or root.

**Test.** `neither_side_uses_a_socket_that_another_user_has_laid_in_an_open_folder`.

**Cost.** A host that is neither root nor its service's user cannot have its socket under `/tmp`. Use a folder such as `/run/oncue`.
