# A drain that begins while etcd is silent goes unheard

**Mended.** Now [an operator sets the shard count](../shard-count.md), so nothing depends on etcd hearing of a drain. The command waits out that host's lease while the others serve: `a_drain_that_etcd_never_heard_of_delays_a_change_but_fences_no_host`. The rest of this page is of `0d5881fc`, whose mechanism has gone with its tests.

**How it showed.** A new division was whole. etcd paused for 2.5 s, and an old host was drained 0.2 s into that. It exited after a second, and calls for its shard failed for 38 to 42 s, in 3 runs of 3.

**Who found it.** A model that tested the operator's tools, on real processes.

**Cause.** Only a host that etcd had [told to stay](a-staying-host-leaves-if-etcd-pauses.md) waited through silence. Any other left without a word after a second, or at once if etcd's port was closed. Callers then waited out its lease, and its time to return.

**Fix.** A host whose look at etcd fails stays announced and looks again, until etcd has been silent for 10 s. That counts from etcd's last answer, so a process with many announcements waits once. A refusal is not waited out. The same run now fails no call.

**What is still open.** After 10 s of silence the host leaves unheard, and counts as killed. So does one whose etcd dies between that look and the write that follows it. No bounded drain outlasts every outage. Nor can the new hosts make up for it: they see the same keys as when a live host is cut off from etcd, and that one must get its time to return.

**Test.** `a_drain_waits_out_a_pause_of_etcd`, `a_drain_waits_out_a_restart_of_etcd`, and `a_process_waits_only_once_for_an_etcd_that_is_dead` for the bound. `etcd_hears_of_a_drain_however_long_it_was_silent` is expected to fail.

**Cost.** Early in an outage of etcd, a withdrawal takes up to 10 s where it took one, and the host serves meanwhile. That holds with no reshard too, since a host in use does not watch for waiting ones.
