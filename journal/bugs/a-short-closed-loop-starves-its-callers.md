# A few callers that waited for their answers were starved, and then shed

A loop whose queue needs about a third of its timeout [can still fail](a-deep-closed-loop-has-holes.md).

**How it showed.** Eight callers of a read of 200 µs on one core need 1.6 ms of their 20. Some calls waited for 17 ms and were refused, and an overload then began that lasted as long as the load.

**Who found it.** A model that tested real processes against the promises.

**Cause.** There were two. A core reads its socket only between handlers, so each datagram had waited for over 250 µs. The lane took itself for behind, and recalled no deferred request.
And whenever the core looked at its line, a new request had just filled the queue, so no recall was due even for a request that had waited for half of its timeout.

**Fix.** A lane that has emptied its socket makes a recall every 250 µs, however long datagrams have waited. Where one or two requests fill the queue, a new one no longer passes one that has waited for half of its timeout, unless its class is higher or calls keep being lost.

These are the failures in a second on one real core of a busy machine, one run each. Callers try again at once, so an overload counts in thousands.

| | 8 × 200 µs | 8 × 400 | 8 × 600 | 6 writes × 1,000 |
|---|---|---|---|---|
| before, in two runs | 0, 7,412 | 6,057, 14,422 | 16,874, 43,316 | 7,689, 6,867 |
| only the recalls | 0 | 8,239 | 14,400 | 11,012 |
| those, and a starving request may join a queue of one handler | 2 | 6,932 | 17,174 | 1,272 |
| **those, and new requests give way**, in two runs | 0, 0 | 0, 0 | 1, 0 | 1, 781 |

**That left callers whose timeouts differ**, as a second model found. Only the eldest request was judged, by its own timeout, so a patient one at the head hid all behind it.
The line is now also kept in order of when half of each timeout is gone, and a starving request takes the place of an eldest that is not. Ordering the whole line that way was not tried: it would put patient requests last even when nobody starves.
On real processes, four callers with 20 ms and four with 100 had 73,000 failures in two seconds of reads of 200 µs. They now have none, nor with 30 or 1,000 ms, nor with reads of 400 or 600 µs.

**What is left.** A call can still wait for half of its timeout, and then for those before it. To count the line's work towards that half should help the last column, and has not been tried.

**Test.** `deferred_requests_are_recalled_although_handlers_keep_each_datagram_waiting` fails without the first part, and `only_a_higher_class_passes_slow_requests_that_have_waited_for_half_of_their_time` without the second. `a_patient_request_at_the_head_of_the_line_hides_no_starving_one` is for timeouts that differ.

**Cost.** A lane that has just been behind makes up to four more sends a millisecond. Late in a long burst of slow calls, a new call waits for the rest of it. Each deferred request is in a second ordered set.
