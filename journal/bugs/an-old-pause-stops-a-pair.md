# `cluster add` stopped a pair over a pause that was long past

**How it showed.** Of three servers with a map file, one was dead, and the others had once paused for 3.5 s. Adding a fourth stopped them until it had started.

**Who found it.** An independent model's test of [the warrants](../warrants.md), before their release.

**Cause.** A pause was noted although nobody could be asked about it, and counted once somebody could.

**Fix.** It is noted only where a warrant is needed.

**Test.** `a_pause_from_before_there_was_an_outsider_needs_no_word`.

**Cost.** None.
