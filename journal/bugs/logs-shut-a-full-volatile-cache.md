# A full volatile cache refused writes for the sake of its logs

**How it showed.** With 321 replicas on a server and a limit of 64 MiB, every write failed until a flush.

**Who found it.** An independent model's test, on real processes.

**Cause.** [A fix](memory-passes-three-times-the-limit.md) had logs let go at half of their room. The same flag had volatile writes refused, but keys make way only once all of it is taken. It was never released.

**Fix.** Writes are refused by a flag of their own, a quarter beyond that.

**Test.** `volatile_keys_that_have_made_way_for_the_logs_have_no_write_refused`.

**Cost.** A quarter more memory for logs, for a moment.
