# An answer to a roll call outlived its host

**How it showed.** One new host answered a [roll call](a-restart-takes-callers-to-a-dead-division.md) and was killed. The other was paused, and answered 3 s later. Callers moved to their division, and calls failed for 30 to 40 s. 2 runs of 2.

**Who found it.** A model that tested the names, and had not written them.

**Cause.** An answer counted for as long as its key and the roll call lasted.

**Fix.** A host writes the change only if it knows that the roll call is under a second old, since its own look of that age did not find it. Otherwise it makes the roll call again, which voids the answers. Each repeat doubles the time that this host allows.

**Options that were turned down.** With a fixed time, a slow etcd or a large fleet would repeat for ever. A date in the key would depend on clocks. No rule can see a death just after the last answer.

**Test.** `a_roll_call_that_may_be_old_is_made_again`.

**Cost.** Most changes take two roll calls in place of one, and slow ones more. Not measured.
