# Bugs

One page for each bug that was found in a release, or in a fix for one: how it showed, who found it, what caused it, how it was fixed,
which test shows it, and what the fix cost. Those that are still open are in [the known issues](../../docs/known-issues.md).
