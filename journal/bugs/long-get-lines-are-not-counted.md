# A padded `get` kept its whole line, uncharged

**How it showed.** 800 connections each sent a `get` of a few keys, padded to 1 MiB, and read no reply. The gateway grew by 925 MiB where 268 are allowed, and cut nobody off.

**Who found it.** The review of `98c567c`.

**Cause.** Keys were slices of a copy of their line, and lived until the reply was out. A request was charged for its count of keys, and not for their bytes or the line.

**Fix.** The parser reads the line where it lies, and copies only the keys. Their bytes are charged.

**Test.** `a_get_that_waits_for_its_client_does_not_keep_its_line`.

**Cost.** None is expected, since one copy replaces another. It was not measured.
