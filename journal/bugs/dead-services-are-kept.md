# Dead services keep their host's files and memory

**How it showed.** After 328 deaths with a timer set, a server had 1,016 files open and exited, since its log could open none. After 16
deaths with calls open, a host had grown from 15 to 1,949 MiB.

**Who found it.** The review of `98c567c`.

**Cause.** Each open call and timer held its process's sockets, seats and request until its deadline. The limit on a user's processes
counted only live ones.

**Fix.** The host notes each call's ticket, under an ID of its own drawing, and gives them all up when the process goes. The process counts
toward its user's limit until the last of it is freed. A process also takes two descriptors fewer, and `oncue serve` and `oncue host` raise
their limit on files.

**Test.** `a_process_that_dies_with_calls_and_timers_open_is_forgotten_at_once`, `processes_that_have_died_hold_nothing_of_their_host`.

**Cost.** Each of an attached service's calls enters and leaves one more table; not measured. A cancel no longer names its replicas, so the
attaching protocol is version 6.
