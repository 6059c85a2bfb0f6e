# An erasure that the log forgets passes for damage

**How it showed.** A shard left a server, and the next purge met a full disk once. At the next start the server called its whole disk damaged.

**Who found it.** A tester of the seams between the fixes, on real processes.

**Cause.** The library forgets an erasure if the purge that would note it fails. An old copy of the leaver's promises then came back, and the digest of all promises no longer matched.

**Fix.** An erasure also saves empty promises, which stand for none, as it does [a floor](overwritten-entries-come-back.md).

**Test.** `copies_do_not_come_back_to_a_log_that_was_emptied`.

**Cost.** Two small pairs stay in the log for each shard that has left.
