# A drain lost the answers of writes that it had waited for

**How it showed.** With a tenth of a host's datagrams lost, 8 to 13 of 80 writes of 600 ms had no answer. Without the drain, all had.

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** A request counted as finished once its answer was sent, and the host stayed for 25 ms more. A caller that has waited long asks again only after up to a second.

**Fix.** Every 25 ms, a draining host repeats the start of each answer that it has kept. It stays until those are acknowledged or past their deadlines, or their callers have been silent for 2 s, within the drain's limit. A caller used to acknowledge only with its next send, and now does so at once to a server that is leaving.
To stay for a fixed second would have slowed every drain, and outlasted only one loss.

**Test.** `a_drain_repeats_a_lost_answer_until_its_caller_has_it`, `every_write_is_answered_though_datagrams_are_lost`, and `it_waits_neither_for_a_caller_that_has_its_answer_nor_long_for_one_that_has_gone` for the cost.

**Cost.** A drain takes up to 2 s longer if a caller with a long timeout has just exited, or is an idle one of `0be6ce6b`. The wire is the same.
