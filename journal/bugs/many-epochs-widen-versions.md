# After dozens of forced recoveries, meta-memcache stores a stale `cas`

**How it shows.** After 64 runs of `oncue shard trust` on one shard, its versions passed 2³². meta-memcache 4.3 read them as `None`, and sent its `cas` with no condition. Both of two rival ones were stored, and 100 + 50 − 1 gave 99.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** Each epoch adds 2²⁶ to the versions, so that none that was given up [comes again](versions-outgrow-32-bits.md). The client drops a version of over 32 bits without a word. Four billion writes to a shard would bring it there too, as they should on memcached.

**Fix.** From format 14, a meta command shows a version modulo 2³² − 1, and never as 0. The gateway marks such a condition, and the shard takes it for the latest version that it can stand for. Text and binary clients keep all 64 bits.

| option | why not |
|---|---|
| A smaller skip | It only puts this off, and makes [a lost version come again](a-lost-version-can-come-again-by-chance.md) sooner. |
| Reply with both widths, since this client passes over a number that it cannot hold | Clients that go by a flag's place would break, and only after a few billion writes. |
| Compare the low bits of every condition that fits in 32 | A text client's old version would gain a chance to match. |

**Tests.** `a_short_version_names_only_the_value_that_it_was_taken_from` and `only_meta_commands_have_versions_of_32_bits_and_only_from_format_14`. They replace a marked test that wanted the shard's own versions to stay narrow. After 64 forced recoveries the real client had one `cas` stored and the other refused.

**Cost.** A meta client's stale `cas` matches if its key's two versions are an exact multiple of 2³² − 1 apart. That is one conflict in four billion, among those on values that are that many versions old. Once a shard's versions are wide, `gets` and `mg c` show different numbers, and only the former works in a text `cas`. That chance has no marked test. Before format 14 the bug remains, and has none either.
