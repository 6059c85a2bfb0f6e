# A slow path fails prompt flushes

**How it showed.** With 20 ms added to replies, no fault, and another gateway writing, 39 of 40 `noreply` flushes failed. None had before [flushes were stamped](a-late-flush-can-pass-for-a-prompt-one.md).

**Who found it.** An independent model's test.

**Cause.** The stamp's round trip and the attempt's own both counted towards the 40 ms after which a flush is judged.

**Fix.** A flush is allowed three round trips on top: those two, and that of the request ahead of it. The writer measures the first and the leader the second. The shorter counts, up to 40 ms, so one attempt that is held up gains nothing.

Going back to 100 ms for all was not built. It would let a flush erase later values for that long on a fast path too.

**Test.** `a_slow_paths_round_trips_do_not_make_a_flush_late`.

**Cost.** On the slowest such path a flush can be 160 ms late without being judged. With round trips of over 40 ms, which is the whole default timeout, it still fails where others store.
