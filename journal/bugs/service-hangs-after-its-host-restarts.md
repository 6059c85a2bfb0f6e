# A busy service hangs when its host restarts

**How it showed.** A healthy service that made pages of 2,000 calls never attached again, and never exited, at about one stop of its host in
four.

**Who found it.** The review of `98c567c`.

**Cause.** A worker was paused inside the library, and waited with no timeout for its next turn. The only thread that could find the host
gone was waiting for a lock that the worker held.

**Fix.** A paused worker looks at the line itself every 10 ms, with one system call and no lock. Its handler then finishes. It keeps its
weight for a quarter of the hang limit: at the lowest weight, on a busy CPU, a healthy handler could outlast that limit and end its process.

**Test.** `a_busy_service_attaches_again_after_every_restart_of_its_host`.

**Cost.** A timer and a system call for each pause; not measured. A handler that had only just begun to spin when it lost its host competes
for its CPU for up to 250 ms.
