# A flush is given up with no fault

This is open. It came with [the judging of late flushes](a-late-flush-can-pass-for-a-prompt-one.md).

**How it showed.** Beside another gateway that stored a value every 5 ms, 8 of 12 `noreply` flushes failed that each followed 1,000 `noreply` sets. None failed behind 100. The gateway logs and counts the failure, and closes the connection.
The same happens [on a path whose round trip is over 40 ms](a-slow-path-fails-prompt-flushes.md).

**Who found it.** An independent model's test.

**Cause.** Such a flush is in fact late. It lies in its socket until the writes ahead of it are taken, and would then erase what another client has saved since it came.

**Fix.** None was built. These were weighed by reasoning.

| option | why not |
|---|---|
| Do not count the wait behind its own connection's writes, or allow any round trip. | It would erase confirmed writes that were made that much later, with no bound. |
| Find the flush in the socket, and run it first. | The writes ahead of it must then be erased too, but not others' later ones to those keys. |
| Spare what others have saved since it was due. | That is the true mend. It needs a new kind of entry in the log, and each value's writer and time. |

Ask for a reply to the flush, or send a fence and wait for its reply first.

**Tests.** `a_flush_behind_a_bulk_load_runs_beside_another_writer` and `a_flush_runs_beside_another_writer_on_a_path_of_over_40_ms`.
