# `fork` hangs a C client, and hides a service's death

**How it showed.** A child's call on its parent's client never ended. And if a service was killed while its child lived, writes that were sent 3 s later still failed, beside a sound replica.

**Who found it.** A model that tested the connectors of `d64d0235`.

**Cause.** A child has none of the threads that end calls. The host learned of a death only from the end of the socket, of which the child had a copy.

**Fix.** A client knows which process has its threads. In any other its calls end at once with an error, and freeing it does nothing. A service's process is fixed only when it runs, so it may still fork before that.
The host also looks at a pidfd of each service every 50 ms. Closing the socket in `pthread_atfork` was rejected: it needs a list of open sockets that is safe to read in a child.

**Test.** `a_child_of_fork_gets_errors_from_its_parents_clients_and_hides_no_death`.

**Cost.** A call from C takes one `getpid` more. A host that cannot see a service's process, as from another container, still waits for the socket or the hang limit.
