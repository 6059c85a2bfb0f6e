# A Unix time moves by a write's wait

**How it showed.** With `--timeout-ms 5000` and a cut of 3 s, `flush_all` with a Unix time said `OK` in good time, came 3 s late, and erased 20 of 20 values that were saved after its time.
With the defaults, a value that arrived 3 s after its line was read 3 s past its Unix time. Pauses of the gateway did the same to 42 of 36,900 small values.

**Who found it.** A model that tested the clocks of `0be6ce6b`.

**Cause.** The gateway turned the Unix time into a duration as it parsed the line. That duration began when the write was saved, or with `noreply` when it was started.

**Fix.** The gateway reads both its clocks together, and notes the moment from which such a duration counts. `Session::timed_from` gives that to the writer, which takes the whole wait from each attempt. A flush that is overdue by then is [judged as a waiting one](a-waiting-flush-erases-later-writes.md).
A `noreply` write's wait for a turn, or behind a read of its connection, is counted in the same way.

| option | outcome |
|---|---|
| Take its wait from every write. | Not built. A lock for 2 s that is `STORED` after 3 s would be free as its owner hears that. A duration with a reply rightly begins when it is saved. |
| Convert at the request's last byte. | Not built. It leaves every later wait, and pauses. |

**Tests.** `a_value_that_comes_after_its_unix_time_has_expired`, and the search `random_faults_have_waiting_writes_run_once_and_no_flush_erase_later_ones`, whose flushes have dates.

**Cost.** Two more readings of the monotonic clock whenever a connection is read, which was not measured. A meta command that has both a Unix time and a duration has its wait taken from both.
