# A host's restart cut a write that was computing

**How it showed.** A write computed for 3 s of its 20. Its host was killed and started again. A second later `serve` failed with "a handler does not return", and the process exited with the write half done.

**Who found it.** A model that tested the connectors, and had not written them.

**Cause.** The service counted the hang limit from the end of its session, as if the host had detached it for that handler.

**Fix.** Each worker notes the deadline of the request whose turn it has. A handler gets two hang limits after that, as it would if the host had stayed. It also keeps its weight until its deadline, since at the lowest a busy CPU would starve it. Reads get the same, since a long one ended the process too.
To count it among the writes that get 10 s after a failure would still have ended a sound process.

**Test.** `a_write_that_computes_within_its_deadline_outlasts_its_host`.

**Cost.** The service attaches again only once that handler has returned, and until its deadline the handler shares a CPU with the new host.
