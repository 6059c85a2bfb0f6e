# A full etcd 3.4.16 could not be read

**How it showed.** With its space alarm raised, `etcdctl` read the map, but no key could be read 30 s after a power cut.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** The head was read in a transaction, and that release refuses all of those when it is full.

**Fix.** After that refusal, the head is read by itself.

**Test.** etcd 3.4.23, which the tests use, lacks the fault. The tester's case was run again on 3.4.16.

**Cost.** One more call for each reading, while etcd is full.
