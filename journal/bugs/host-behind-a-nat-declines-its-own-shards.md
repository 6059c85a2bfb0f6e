# A host behind a NAT declines its own shards

**How it showed.** A host announced the alias at which callers reach it, and declined every call.

**Who found it.** Not recorded.

**Cause.** The [check of a call's shard](reused-address-answers-for-another-shard.md) looked only at what had been announced for the address that the host is bound to.

**Fix.** What is announced for any of a host's aliases counts too, and ends with that host.

**Test.** `a_host_behind_a_nat_serves_what_it_announces_under_its_alias`.

**Cost.** None is known.
