# A restore took a backup in which two scans had one number

**How it showed.** A file whose checksums were sound passed the restore's check although two of its scans had one number. A restore picks keys by that number, so it would have written those of an abandoned scan, or of another cache. `oncue backup` writes no such file.
Counts of shards that added up to over 2⁶⁴ also overflowed.

**Who found it.** The new fuzzer `backup_order`: the overflow after 545 inputs, and the number after 6,533.

**Cause.** A scan's beginning replaced any earlier one with its number.

**Fix.** Such a file is refused as damaged, before anything is changed. The sum saturates. The check of the order is now a file of its own, `backup/order.rs`, so that the fuzzer runs what ships. Nothing else was tried.

**Test.** The kept inputs `two_scans_share_a_number` and `counts_of_shards_overflow`.

**Cost.** None.
