# A start that can make no thread sets a sound log aside

**How it showed.** Three servers were each started once under a low limit of threads. Each moved its log to `damaged/`, and once the limit was lifted the shard had no keys and stayed stopped.

**Who found it.** A tester of the seams between the fixes, on real processes.

**Cause.** The log's library panics when it cannot start its threads, and any panic of it was taken for corruption.

**Fix.** That panic is an error of its own, which ends the start and changes nothing.

**Test.** `a_start_that_can_make_no_thread_does_not_call_the_log_corrupt`.

**Cost.** None.
