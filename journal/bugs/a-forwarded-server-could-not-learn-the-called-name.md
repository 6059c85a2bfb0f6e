# A forwarded server could not learn the name that was called

**How it showed.** A Go server that picks a tenant by `:authority` got its own address there, and no other field had the name.

**Who found it.** A model that wrote none of the code.

**Cause.** The gateway kept only a request's path.

**Fix.** It passes the name on as `x-forwarded-host`, unless the call has that field already. As `:authority` it would need a new field between callers and hosts.

**Tests.** `messages_of_4_mib_and_the_clients_address_are_forwarded`.

**Cost.** About 20 bytes and the name, in each call through a gateway.
