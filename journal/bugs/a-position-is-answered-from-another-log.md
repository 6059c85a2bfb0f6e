# A position is answered from another log

**How it showed.** Two disks went back in time, unseen by the third. The connection that had saved 30 keys was refused at first. Once other writes had made the log long enough, it read all 30 as missing. Its own writes were taken throughout.

**Who found it.** The review of `98c567c`.

**Cause.** A position was an epoch and an index, which any log reaches in time. Writes and barriers carried none.

**Fix.** A position also names its [span](versions-repeat-when-the-log-goes-back.md), by the hash of the log up to that span's first entry, and the state keeps the last 4,096 spans (`store/src/history`). Every request carries the position.
A replica that has something else there answers with an error and changes nothing. A position of an earlier epoch passes, as before. One that is too old to check is refused, or a false log would only have to outlast it.

A session keeps its latest position, so a token from one log could hide its own from another, or be hidden by it. The lesser of two in different spans is now kept until a replica has vouched for it.

A gateway's connections are owed each other's writes, so they share the error until it is restarted. They cannot bring in a position of their own.

A leader that is restored from an image of its memory, and not told, goes on in its span. So a position [also has a hash of its own entry](restored-images-pass-within-their-span.md).

**Test.** `crates/cache/tests/cluster/histories.rs`. Every read of the store's simulation also checks that a sound client would not be refused.

**Cost.** 9 more bytes in a read, 8 in its response and 32 in a write. Each replica hashes each entry, and a snapshot grows by up to 64 KiB. Tokens are 17 characters longer for each shard. Speed was not measured.
