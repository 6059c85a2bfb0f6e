# `cache keys` and backups have keys that have expired

**How it showed.** Two seconds after 60,000 keys had expired, reads missed, and about 47,000 were listed. A backup saved such keys, and a restore on a clock that was behind would have revived them.

**Who found it.** A model that wrote none of the code found it.

**Cause.** A scan gave every key that was not swept yet, and only a restore filtered them.

**Fix.** A scan's reader drops the keys that have no time left, so that holds with servers of the last release too.

**Test.** `a_scan_gives_each_unexpired_value_once_whatever_its_size`.

**Cost.** None.
