# Reads fail when another service takes a dead replica's address

**How it showed.** They ended as `UnknownMethod`, although another replica was well.

**Who found it.** The review of `98c567c`.

**Cause.** The caller took that answer as final.

**Fix.** It counts as a refusal while another replica may know better. Nothing has run, so writes move too.

**Test.** `a_killed_replica_whose_address_another_service_takes_fails_no_read`.

**Cost.** A call of a method that no replica has tries [all of them](declines-use-up-a-calls-attempts.md) before it says so, and can end as `Busy` or a timeout if one of them is dead. Not measured.
