# A DNS outage took away a shard's hosts

**How it showed.** Hosts appeared under one shard's name 2 s before the other's, and stayed in both. When DNS failed, about half of all reads did too. 3 runs of 3.

**Who found it.** A model that tested the transport, and had not written the names.

**Cause.** A failing name lost each address that another had got later, even if both had listed it since.

**Fix.** It loses only one that another got after its own last answer.

**Test.** `a_failing_name_loses_only_an_address_that_another_got_after_its_last_answer`.

**Cost.** A deleted name whose record outlasted the reuse of its address keeps that address. The host there declines the shard's calls, which go to another replica.
