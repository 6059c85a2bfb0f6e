# A paused worker held the loader's lock

**How it showed.** `a_hung_service_with_large_requests_fails_no_call_of_its_neighbour` hung once, on a machine with three times as many busy threads as CPUs.

**Cause.** The stacks showed a worker that had been paused while it registered a thread-local's destructor, and so held the dynamic loader's lock. The service's listener then sent its first message, which touched the workers' thread-local, and needed the same lock. It therefore never heard that the host had detached the service, which would have released the worker.

**Fix.** Other threads no longer touch that thread-local.

**What is left.** A worker can be paused inside any lock, such as an allocator's, so the listener could still wait for one. No test forces the case, since the pause must fall within a few instructions.
