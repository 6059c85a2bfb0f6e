# Correcting a mistyped replacement stops every shard

**How it showed.** One of three servers was dead. `replace` named a wrong address, and a second `replace` the right one. No key could then be read, even once the right heir ran. And `replace` by one of four servers left the rules for three without a word.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** An heir was `active` at once, so it counted before it had run. Two heirs made four servers, and the pairs then needed a recorder that could not catch up. `add` guarded against that step and `drain` announced the opposite one, but `replace` did neither.

**Fix.** An heir begins as `filling`. It counts only in the place of its old server, or of a former heir that never had a replica. [One function](../judging-edits.md) judges and announces every change.

**Tests.** `a_corrected_replacement_leaves_the_count_as_it_was` and `a_replacement_that_leaves_three_servers_says_so`.

**Cost.** The mistyped heir stays in the map until it is removed.
