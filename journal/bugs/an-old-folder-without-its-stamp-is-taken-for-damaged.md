# A folder of an earlier release was taken for damaged if its stamp was lost

**How it showed.** With its `stamp` missing or garbled, a folder of another disk format had its log moved to `damaged/`, where the server should have refused it and changed nothing.

**Who found it.** A tester of the operator's tools, by reading the code. The author reproduced it with the test below.

**Cause.** The log names its format too, but that was read only once the log was open. Promises of another layout cannot be read, so opening it failed first, as for damage.

**Fix.** Without a sound stamp, the format is read from the log's files first, by the reader that changes nothing. `oncue shard export` makes the same check.

**Test.** `a_log_of_another_format_is_left_alone_though_its_stamp_is_lost`.

**Cost.** A start without a sound stamp reads the log once more, and holds it in memory for that moment.
