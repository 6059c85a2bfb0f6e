# A service in a child of `fork` can log nothing

**How it showed.** A C program ran a service and forked. The child's own service printed no warning, and its run returned 2 s late.

**Who found it.** A model that tested [the other fixes of `fork`](fork-breaks-the-c-library.md).

**Cause.** The log's thread is started once, and stays in the parent. The child fills a queue that nobody reads, and waits for that as it ends.

**Fix.** The queue and its counts belong to one process, and a child starts its own with its first line. It may have inherited any lock while that was held. So its queue hangs on its copy of its parent's, which takes no lock, and its thread writes round standard error's.

**Test.** `a_service_in_a_child_of_fork_logs_although_its_parent_has_run_one`.

**Cost.** One `getpid` for each line. In such a child, a line can land within one that the program prints itself.
