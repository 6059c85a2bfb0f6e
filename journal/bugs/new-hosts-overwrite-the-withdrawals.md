# A new division at the old addresses had no callers for 20 s

**How it showed.** Two hosts were drained, and four started, two at the old addresses. Every call failed for 20 to 25 s after they were whole. 3 runs of 3.

**Who found it.** A model that tested the transport, and had not written the names.

**Cause.** The new keys overwrote the withdrawals, and their hosts had forgotten those by the time that the division was whole.

**Fix.** A host remembers for 20 s that the gap was left on purpose, unless the gap closes.

**An option that was turned down.** A roll call that stayed open from the first gap would switch at once. But it has no lease, so hosts that withdrew long ago would never get their 20 s.

**Test.** `a_division_stays_given_up_when_new_hosts_take_its_addresses`.

**Cost.** The switch waits for such a host's next look, which is within 3 s in a small service.
