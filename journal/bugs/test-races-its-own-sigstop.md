# A test of a silent etcd races its own `SIGSTOP`

**How it showed.** On a loaded machine `a_silent_endpoint_is_given_three_seconds_and_then_passed_over` failed, because etcd answered just after it was paused.

**Who found it.** The review of `98c567c`, in a run of CI on a loaded machine.

**Cause.** The signal stops one thread, which has to run before it stops the others.

**Fix.** The test waits until every thread has stopped, and only then starts its clock. Its bounds are as they were.

**Test.** That test.

**Cost.** None.
