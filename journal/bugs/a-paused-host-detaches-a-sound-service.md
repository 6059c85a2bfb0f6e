# A paused host detached a sound service

**How it showed.** Handlers computed for 30 ms, and their host was paused for 1.5 s. It then detached the service, and failed other callers' writes that had over 8 s left.

**Who found it.** A model that tested the connectors, and had not written them.

**Cause.** A long handler runs only in the turns that its host gives it, but the host counted the hang limit by the clock.

**Fix.** Of the time between two looks at an unfinished turn, at most a tenth of the hang limit counts. The same goes for a worker that does not answer, since a whole machine can be paused.

**Test.** `a_host_does_not_blame_its_own_pause_on_a_handler`.

**Cost.** A host that stalls for over 100 ms at a time takes longer to detach a handler that does hang.
