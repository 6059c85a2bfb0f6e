# A stop cuts a write stream's handler short

**How it showed.** A host was drained while an upload was open. Its handler needed a second after its stream had ended, and the process exited with 0 in the middle of that. An attached service's old version did the same between a handler's debit and its credit.

**Who found it.** A model that wrote none of the code found it.

**Cause.** A stream's handler is a task of tokio's. A drain waited only for requests, and an attached service only for unary writes.

**Fix.** A service counts its running write handlers. A drain waits for them within its limit, and returns false if one is left. An attached service stops its streams, and waits for them as it does for its other writes.

**Test.** `a_host_is_not_drained_while_a_write_streams_handler_runs`, `an_attached_service_does_not_return_while_a_write_streams_handler_runs`.

**Cost.** A write handler that hangs keeps an attached service's old process, as a unary one does.
