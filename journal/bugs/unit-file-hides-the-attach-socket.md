# The unit file hides the socket for attaching

**How it showed.** By reading systemd's source: a service of another user would end with "Permission denied" at `/run/oncue/attach.sock`.

**Who found it.** The review of `98c567c`.

**Cause.** With `DynamicUser` and `RuntimeDirectoryPreserve`, `/run/oncue` is a link into `/run/private`, which only root can enter.

**Fix.** The unit has no `DynamicUser`, since the install makes a real user. It states the protections which that implied, and the modes of
its two folders.

**Test.** `the_unit_file_lets_other_users_reach_the_attach_socket_and_not_the_data`, which only reads the file. systemd was not run.

**Cost.** None.
