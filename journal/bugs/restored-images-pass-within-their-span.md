# Restored images pass for the shard within their span

**How it showed.** In the simulation, two machines were restored from images of their memory, were not told so, and wrote while the third was out of reach. Their leader went on in its old span.
A client whose position was in that stretch of the lost log was answered from the false one. If the third had stopped in that stretch too, more than 16,384 entries beyond what the pair knew of it, it set its log aside and followed them.

**Who found it.** Not recorded.

**Cause.** A position and a replica's tip named only their span. Nothing inside an image knows that it is a copy, so only a hash of the very entry can tell.

**Fix.** Both now carry a *fingerprint*, in the same 64 bits: the span's name, the log's hash at the last multiple of 1,024 entries, and its hash at the entry itself (`store/src/history`).
The state remembers the last 32,768 of each of those hashes. A leader that ends a span also *pins* the entries since each follower's mark, where a fork would be, and the last 32,768 that were pinned stay too.
It now ends one also when a follower has been back between two writes, and when a writer shows it an entry of its own span that it lacks. A session has both positions checked when it observes a token of its own span.
One call checks all that are pending, and a read makes only one such call, or a steady flow of tokens would starve it.

No bounded memory can do this for every entry, so [a corner is left](restored-images-pass-once-their-fork-is-forgotten.md).

**Test.** `restored_images_answer_no_position_of_the_span_that_they_are_in`, `restored_images_that_have_no_hash_to_tell_by_are_not_followed`, `crates/store/tests/simulation/fingerprints.rs` and `a_token_hides_no_position_of_its_own_span`.

**Cost.** Up to 192 KiB of memory for each replica, and about 290 KiB in each snapshot. A span's name has 32 bits where it had 63, and each hash 16, so a position that only one of those can tell passes once in 65,536.
A session that has used a shard, and then observes a token with another position in it, makes one more call. Until it does, its own token has both: 17 for a shard, or [one for each span](a-token-goes-unchecked.md) if those are more. Speed was not measured.
