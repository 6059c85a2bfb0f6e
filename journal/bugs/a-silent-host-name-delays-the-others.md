# A silent host name delays the other servers' new addresses

**This is open in part.**

**How it shows.** While DNS gives no answer for one server's name, a process starts late, and learns late of another server's new address.

**Who found it.** A model, by reading. It was shown with a stand-in for the resolver, and not on real processes.

**Cause.** Names were looked up 32 at a time, and each 32 waited for their slowest. So 20 silent names among 200 could cost seven of the resolver's timeouts. And no answer is used until every name has had its turn.

**What is fixed.** The 32 threads share one queue, so fewer than 32 silent names cost one timeout together. That has no cost.

**What is still open.** Each round still takes that one timeout, so a new address can be two of them late. To go on without the slow names would make their claims to an address stale, and have a server with a slow resolver [listen at an old one](silent-dns-holds-up-repair.md). Look-ups that stay open from round to round, as those of services' names do, have not been tried.

**Tests.** `the_waits_for_slow_names_do_not_add_up`. `an_answer_is_given_while_another_name_is_silent` is expected to fail.

**A limit of that test.** Its resolver borrows from the test's own frame, so no look-up can outlive the call that it wants to return. A fix must replace it with one that owns its state.
