# A request that had begun again was repaired slowly

**How it showed.** After 4.5 s of heavy loss had ended, a read of 60 KB took 2.7 s more. That was 1 simulated run of 10,000.

**Who found it.** The swarm, once it had callers that fall quiet.

**Cause.** A probe draws requests for eight gaps, and counts as progress only if they are further on than any before. The server had dropped the request's bytes and begun again, so none was. The probes stayed a second apart.

**Fix.** A caller forgets how far it had come when it hears that its request is barred.

**Test.** `a_quiet_callers_large_request_ends_soon_after_its_faults`.

**Cost.** None.
