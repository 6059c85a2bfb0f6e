# An old host acknowledges writes after a change of the shard count

**How it showed.** A stream's write that was sent 10 s after `set-shard-count` had returned was acknowledged, and its own client then read the older value. So was a call of 7 s that began before the command.

**Who found it.** A model that wrote none of the code found it, starting from a stated limit.

**Cause.** A host checked a call's shard only as it admitted the call, and a stream's only at its opening.

**Fix.** The host checks again before each answer to a write, and to each call of a stream that writes. That leaves the hosts that never hear: those listed in a file, those that have withdrawn, and those cut off from etcd. So a caller that has heard of another count also takes no success from its old shards.
The call ends with an error, and not as `Timeout`. An error passes through batches, attached services and callers of the last release as they are, and is true: the write has run.
A host could instead have put off its acknowledgement until its writes ended. The whole service is paused meanwhile, and a stream never ends.

**Test.** `a_host_that_has_heard_of_a_new_count_acknowledges_no_write_that_it_had_admitted`, `a_caller_that_has_heard_of_a_new_count_believes_no_old_host_that_has_not`.

**Cost.** The writes that are under way at a switch fail, even one that ran just before it and whose answer was slow. A write to a named service takes up to three more allocations, and any call by name one more reference count. Neither was measured.
