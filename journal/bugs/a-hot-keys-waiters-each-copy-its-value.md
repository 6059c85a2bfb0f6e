# Each waiter for a hot key copies its value

**How it showed.** One page of 8 KB, with 1,024 reads of a value of 900 KB, took the gRPC gateway to 922 MiB. 32 such clients took it to 3 GiB.

**Who found it.** A model that wrote none of the code.

**Cause.** One fetch ends all of a hot key's waiters in a loop, and each copied the value. The gateway charges for an outcome only when its page takes it.

**Fix.** The waiters share one buffer. A page's `Found` is that buffer, and a lone `get` copies it when its future is polled. The gateway copies a value only once it has charged for it.

**Test.** `the_reads_of_a_hot_key_share_one_copy_of_its_value`.

**Cost.** A fetch that is not kept makes one more copy if its waiters are a program's own sinks. It was not timed.
