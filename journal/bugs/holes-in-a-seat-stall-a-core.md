# A service could stall a core by punching holes in its seats

**How it showed.** A host let its service punch holes in their shared memory. In a model of two processes on a busy machine, a write to such memory then waited 78 ms for a punching thread of the lowest priority.

**Who found it.** Not recorded.

**Cause.** The memory was sealed only against a change of size. A page fault in a range that is being punched out waits until that is done.

**Fix.** Once the service has mapped the memory, and before any core uses it, the host seals it against all but the mappings that there are. A service that has prevented that is not let in.

**Test.** `a_service_cannot_punch_holes_in_its_seats`.

**Cost.** One system call for each process that attaches. Linux has that seal from 5.1 on, and an older one goes without.
