# gRPC connections that fill the tables and keep a call open have all other calls refused

**How it showed.** A connection with a write open fills the gateway's memory with HTTP/2's tables, and answers no ping. Other clients' calls are refused as "the gateway is full" until its calls and responses have ended, or for 80 s.
If it also leaves its socket full, that is [up to 60 s more](slow-grpc-reader-loses-its-outcomes.md). With the default limits it takes about 230 such connections. No answer is wrong.

**Found by** a tester of `c143eef`, as what a fix for [connections with no call open](silent-grpc-connections-keep-full-tables.md) would leave.

**Cause.** Only closing a connection frees its tables, and one with a call open is given the time for the longest call.

**Fix.** **It is open.** Before `c143eef` such a connection was cut off within 2 s, which [lost the outcomes of writes that had run](grpc-cut-off-for-tables-loses-an-outcome.md). That is worse.

**Test.** `a_silent_client_with_a_call_open_does_not_have_others_refused_for_long`, which is expected to fail.

**Cost.** None yet.
