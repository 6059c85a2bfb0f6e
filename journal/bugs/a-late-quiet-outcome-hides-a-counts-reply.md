# A quiet write's late outcome hides a count's reply

**How it showed.** A quiet binary `delete` outlasted its timeout, and then found no key. An `incr` of that connection had run meanwhile, and got the connection's end in place of a reply. Dalli sends such a request again. It was shown only against a scripted store.

**Who found it.** A model that tested the gateway, by reading.

**Cause.** An outcome that can no longer be told ends its connection, and so does a dropped write. Both withheld every later reply, even of requests that had started.

**Fix.** If the request that the client waits for is a binary write, it gets `timeout` before the end.

**Test.** `a_count_that_has_run_gets_a_reply_though_a_quiet_write_ends_its_connection`.

**Cost.** None that is known.
