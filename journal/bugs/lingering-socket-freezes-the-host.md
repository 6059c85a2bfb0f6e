# A lingering socket freezes a host

**How it showed.** Any local user could stop all attaching, and a service could stop every core, for as long as they liked.

**Who found it.** The review of `98c567c`.

**Cause.** A peer sent a TCP socket with `SO_LINGER` and unsent data over a Unix socket, and closed its own copy. Whichever thread of the
host closed the Unix socket then waited for that one.

**Fix.** The sockets for recalls are shut for reading. The door's socket has `SO_PASSRIGHTS` off, so from Linux 6.16 it takes no files. On
any kernel, a process's own attendant is the last to hold its files, and counts toward its user's limit. The door leaves a socket with
anything unread to a thread that exits with it, since an exiting thread never lingers.

**Test.** `a_service_cannot_send_a_file_where_its_host_never_reads`, `a_stranger_cannot_keep_the_door_waiting`,
`a_socket_with_a_lingering_file_in_it_is_closed_without_a_wait`. No older kernel was tried.

**Cost.** Before Linux 6.16, a short-lived thread for each refused connection that has said something; not measured.
