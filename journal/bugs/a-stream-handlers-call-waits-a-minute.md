# A stream handler's call waits a minute

**How it showed.** In a stream with no deadline, a call by the context's client to a dead host had 60 s.

**Who found it.** A model that wrote none of the code found it.

**Cause.** A handler's client gives up the default timeout for its deadline, even if there is none.

**Fix.** With no deadline it keeps the default, and so does a tonic channel that such a handler uses.

**Test.** `the_calls_of_a_stream_with_no_deadline_have_the_default_timeout`.

**Cost.** A handler that relied on the minute must now set a timeout.
