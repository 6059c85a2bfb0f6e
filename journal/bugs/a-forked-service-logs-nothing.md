# A service in a child of `fork` can log nothing

**Open.**

**How it showed.** A C program ran a service and forked. The child's own service printed no warning, and its run returned 2 s late.

**Who found it.** A model that tested [the other fixes of `fork`](fork-breaks-the-c-library.md).

**Cause.** The log's thread is started once, and stays in the parent. The child fills a queue that nobody reads, and waits for that as it ends.

**Options**, none of them built. The queue and its counts could be kept by process, so that a child starts its own. But the child may also inherit standard error's lock while that is held, so the new thread would have to write round it.

**Test.** `a_service_in_a_child_of_fork_logs_although_its_parent_has_run_one`, which is marked.
