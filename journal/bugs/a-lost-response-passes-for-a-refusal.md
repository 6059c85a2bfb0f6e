# A lost response passes for a refusal

**How it showed.** Only in a test, with a scripted server: a patient write ran twice.

**Who found it.** Two models that read the store's client of `0be6ce6b`.

**Cause.** A server with no room for a write's response sends the error *too large*, which says that the write ran. The client took every error but a panic for a refusal, and sent the write again under a new ID.

**Fix.** That error now leaves the request in doubt, so it goes again under the same ID.

**Test.** `a_write_whose_response_is_replaced_by_an_error_runs_once`.

**Cost.** None.
