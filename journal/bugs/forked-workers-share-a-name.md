# The workers of a program that forks share a name, and their writes are lost

**How it showed.** A parent forked four workers, each of which made its own host and session. Of about 150 writes that were answered as stored, 30 to 45 were absent, in six runs of six. There was no fault.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** A session's name came from the thread's generator, which a fork copies once the parent has used it. Opening names in etcd is such a use. A shard then took one worker's write for a retry of another's, and gave it that one's reply.

**Fix.** Whatever must be unique comes straight from the kernel, as the transport's keys did already: the names of sessions, of large writes' ends, of clusters, logs, links and epochs, and a replica's seed.

**Test.** `a_fork_does_not_share_its_parents_next_name`.

**Cost.** A system call or two for each new session, and one for each write that is too large for one call.
