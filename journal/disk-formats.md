# Opening what an earlier release stored

## The problem

`67ca83f` was released with disk format 11, and refused every other format. The next fixes add fields to a replica's promises, to log entries and to snapshots.
postcard saves no field names, so a struct with one more field cannot read its old bytes, and a server would have moved its whole log to `damaged/`.

## The options

Only the last was built. The others were ruled out by reading the code.

| option | outcome |
|---|---|
| Restart each server with an empty folder, as the manual said | The wire changes too, so no old server is left to fill it from. |
| Rewrite the log and the snapshots into a draft, and swap that in | A replica's history is a hash of its entries' bytes, and each replica has its snapshot at another index. Rewritten entries would make sound replicas look forked, and void clients' tokens. It also needs as much free space as there is data, and a reader for format 11 would have to stay anyway, for `set-aside/`. |
| Keep a frozen twin of each type, with a conversion | One log holds records of both formats, so each would need a tag. Every release would add another copy of each type. |
| Change to an encoding with field tags | The old reader stays all the same, and each entry grows. |
| Pad short records with zeros | A record that is cut anywhere would pass for sound, and every default would have to be zero. |
| **Read old records where they lie, and let them end between two fields** | Chosen. |

## The design

`decode_record` gives serde a struct's fields until the bytes end, and serde fills in those that are marked `#[serde(default)]`. That serves for promises, entries and the folder's identity, whose lengths are known.
A snapshot's summary lay in the middle of a piece, with no length. It now has a piece with a length, and the old piece is read as the first twelve fields of the same struct. No type has a twin, and no entry grows.

So a conversion only has to keep the earlier release out, by raising the number in the `owner` file, the log and the stamp. Each of those writes is atomic, and a start accepts any mixture of the numbers.
The log's number rides in the first batch that is flushed, whichever that is. A separate flush would have been simpler, but on a full disk it can fail, and the server must start there. The series of flushes goes on, so the server keeps its proof.

The price is that old entries must keep their meaning for ever. If a new release replayed an old `incr` differently, replicas would differ by where their snapshots were. A new meaning needs a new variant or field.

Later additions fit in the same way. A cache's class is a field of the summary, and a rule for the log's filler is a new pair in the log.
`decode_record` also ignores fields that it does not know, so a release can write a harmless addition before an operator raises the format.

## Later formats

A server that converted its folder as it started could never be taken back, and would send entries that its peers cannot read. So from format 12 on, the map names the format to write, and `oncue cluster upgrade` raises it once every server reports that it reads the new one.
Raising it automatically, as soon as the last server is upgraded, would end the way back just when an operator begins to watch the new release.

One rolling test runs this release with a hidden flag, which only claims one more version of the wire and of the format. It shows that the numbers are agreed and enforced, and not that a future addition will heed them.

## Format 13

It is the first that waits for the map. Code asks `ShardMap::has_format_13` or `Replica::has_format_13`. Each server hears of the new map at its own moment, and can restart on an older copy. So those say only what may be written, and what an entry does never depends on them.

The disk goes by the identity in its log, and not by the map in memory. So no file of format 13 is written before an earlier release would refuse the folder. The `owner` file is raised first, [since that release looks only there in time](bugs/an-earlier-release-changed-a-later-folder.md).
On the disk, the format adds [a secret to each snapshot's chunk and each entry](doubtful-values.md#records-that-a-value-cannot-pass-for). Nothing is rewritten for it, so older snapshots and entries stay as they are until they are replaced.

## The tests

`crates/cache/tests/released/make.py` had `67ca83f` write four clusters: stopped, killed, about to flush, and in the middle of a move. Each has snapshots, a log after them, a past `trust`, and damaged copies. Each takes about 120 KB packed and 113 MB unpacked, since a snapshot needs 16 MiB of log.
`0be6ce6b` wrote the same with format 12, and a backup. Those take 1.6 MB each, so only the stopped and the moving one are kept. `0d5881fc` has the same files with more fields, and wrote the killed one.
The archives also hold what that release answered and exported, and the tests hold this one to it.

A unit test builds each state that a crash can leave. The real program was also killed with `strace`, once at each of the 15 writes, flushes, allocations and renames of its first start. It kept its proof and all its keys every time.
`67ca83f` was started on 15 folders of those runs. It ran on 5, which had not been converted yet, and refused 10 without changing their contents. It also refused a converted folder whose `stamp` and `owner` were deleted.

## Wrong guesses

- A test passed once, and the next time its cluster never became ready. The archives have fixed cluster names, so the first run's counts in `/dev/shm` rightly showed the second run's disks to be old copies. `oncue up` gained `--memory-dir` for that.
- The `owner` file used to be deleted before it was written again. Its bytes hold the format, so a conversion on a full disk would have lost it. It is now deleted first only if it names another server.
- The first version wrote `owner` before it had looked at the stamp, and so would have changed a folder of a later release. All three numbers are now checked first.
