# An attached service can call the store's replication

**How it showed.** A service's call to `store/replicate` ran on the server that it named, and `begin-epoch` would have too. A well-formed
lie to either can lose data.

**Who found it.** The review of `98c567c`.

**Cause.** The host sealed whatever a service asked it to.

**Fix.** The host refuses any call to the service `store`, which has all of the methods that are not for clients. It compares the hash by
which servers dispatch, so no other spelling gets through.
A gRPC channel refuses it too, since a gateway's clients choose the path.

**Test.** `it_cannot_call_the_stores_replication_on_any_host`, `the_stores_replication_is_not_reached_through_a_gateway`.

**Cost.** An attached service cannot ask for the store's status, or call a program's own service that is named `store`.
