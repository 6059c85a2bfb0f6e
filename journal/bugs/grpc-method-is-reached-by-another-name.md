# A gRPC method runs under another name

**How it showed.** `/notes.Notes/Get6riGdG` ran `Put`, so a proxy that allows or denies by path could be passed.

**Who found it.** The review of `98c567c`.

**Cause.** Only a 32-bit hash of the method's name travelled.

**Fix.** Every request carries its path, and the server compares that with its method's before anything runs.

**Test.** `a_method_is_not_reached_by_another_name`.

**Cost.** The format of a tonic request changes, and it grows by its path and a byte. The time was not measured.
