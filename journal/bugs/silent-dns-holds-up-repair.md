# A silent DNS server held up repair

**How it showed.** With repair after 20 s, a dead server's moves began after 84 s.

**Who found it.** A tester of the fleet, on real processes.

**Cause.** Each of a steward's rounds waited for its look-ups, and counted as at most 3 s. The follower of a file waited likewise.

**Fix.** Both look names up on threads of their own. A start still waits for the resolver, but once instead of twice.

**Other options.** A time limit at the start would have a server with a slow resolver listen at an old address for good.

**Test.** `a_steward_goes_on_while_a_look_up_waits_and_gets_its_answer_later`.

**Cost.** One more thread for each follower, and another for each server with etcd. A new address reaches etcd one round later.
