# A C service's run returned with a request still open

**How it showed.** `oncue_service_run` returned 0 while another thread still had a read whose caller had timed out. A program that then freed its state pulled that from under the thread.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** A cancelled read's future is dropped, but in C that is only the receiver of the answer. Nothing counted the request itself.

**Fix.** The service counts the requests that C holds, and its run waits for the last.

**Test.** `a_run_waits_for_a_request_whose_caller_has_gone`.

**Cost.** Two atomic operations for each request. A program that never ends a read no longer stops, as was already so for a write.
