# One method of an attached service answered for another

**How it showed.** `serve` took a service with a method that was added twice, or with two whose names have the same 32-bit hash. Calls of either went to the first.

**Who found it.** A model that read `0be6ce6b`.

**Cause.** Only a host checked its services' methods, and it does not know those of an attached one.

**Fix.** `serve` makes the same check, and fails before it attaches.

**Test.** `a_method_that_is_added_twice_is_refused_as_in_a_linked_service`.

**Cost.** Such a service no longer starts.
