# Fuzzing what reads bytes from outside

**Problem.** Random bytes never pass a tag or a checksum, so a plain fuzzer tests only the rejection.

**Choice.** The protocol's targets start behind the encryption, and build datagrams that decode. The disk's targets write a sound
file and harm it. Each checks promises, and not only that nothing panics. They use libFuzzer on the stable compiler, with
overflow checks and no sanitizer, since our own code there has no `unsafe`.

## Runs

`cargo xtask fuzz NAME`, from one or two inputs written by hand, on a shared machine. So the time is CPU time.

| target | CPU seconds | inputs tried | edges | found |
|---|---|---|---|---|
| `packet` | 611 | 13,234,524 | 1,430 | nothing |
| `protocol` | 611 | 1,650,350 | 2,073 | nothing |
| the same, going on from there | 525 | 1,116,825 | 2,084 | nothing |
| `gateway_parser` | 611 | 7,306,010 | 547 | nothing |
| `gateway_limits` | 611 | 300,558 | 546 | nothing |
| `store_messages` | 610 | 20,984,176 | 3,009 | nothing |
| `snapshot_reader` | 610 | 37,079,939 | 1,447 | nothing |
| `log_reader`, four processes | 299 | 170,731 | about 2,450 | the two things below |
| the same once mended, five processes | 654 | 341,871 | 2,491 | nothing |
| `forwarded`, from inputs that a model wrote | under 61 | 612,539 | 3,884 | nothing |
| `page`, likewise | under 46 | 2,077,893 | 1,116 | nothing |
| `stream`, likewise, with counters only in the code of streams | under 46 | 656,483 | 258 | nothing |

`log_reader` mostly waits for the library's threads, which is why it ran several times over. `fuzz/corpus` keeps the inputs that
reached new code, and the tests run them.

**One flipped bit stopped a server for good.** The log library's checksums leave out the byte that says whether a batch is
compressed. It reports the failed decompression as an error of no particular kind, which we took for a failing system and not for
corruption. So the server would have refused to start, where it should have been repaired from the others. The input is
`fuzz/inputs/log_reader/marked_as_compressed`. Before it fails, the library also reserves up to 4 GiB, which it hardly touches.

**The fuzzer was fooling itself.** Its output showed 140 caught panics. The library keeps each thread's last block by its place in
the file, whichever log that was from, so a run could read the run before. That passed for corruption, which the target forgives.
It now reads on a new thread, and the panics are gone. A server loads each shard on a new thread already.

## Can they find anything?

One bug was planted for each, and the search started from the hand-written inputs, for up to 100 seconds.

| target | planted | inputs until found |
|---|---|---|
| `packet` | a `Data` frame's length is believed | 428 |
| `protocol` | a `Reset` goes out under the old incarnation, and repeats a nonce | 443 |
| `gateway_parser` | keys of up to 260 bytes pass | 497,460 |
| `gateway_limits` | the same | 4,234 |
| `snapshot_reader` | only the first chunk's checksum is checked | 202,585 |
| `log_reader` | a header's alignment is believed | 932 |
| `store_messages` | a time to live is added without saturating | **missed** in 1,938,258 |

The last needs a sum of two decoded numbers to fall within a few thousand of 2⁶⁴.

## The gateway's connection

The parser's targets missed [a pipeline that panicked](gateway.md), since that bug lay between the parser and the socket. `gateway_connection` runs the whole
connection, once on an input as it is cut and once in one piece, and compares the replies and the writes. Its socket and its store are stand-ins, because a real socket cannot be told
where a read ends, and a real store answers differently each time. We ran it against the parser that had the bug, from one input written by hand:

| the target | inputs until found |
|---|---|
| cuts where the input says | **missed** in 1,154,542 |
| also follows each input with a long pipeline | **missed** in 167,440 |
| also cuts each input at one place of its own choice | 149 |

Moving a cut reaches no new code, so the search had no reason to keep one. With the bug mended, 599,542 inputs in 151 seconds found nothing. The tests also cut seeded pipelines at every byte,
which finds the bug with no search. The stand-in store never refuses or times out, so those paths are not fuzzed.

Since requests [overlap key by key](gateway-pipelines.md), the stand-in keeps a digest of each key's writes and takes a seeded time over each call. The run to
compare with is one in which each request is answered before the next arrives. The seeded pipelines caught each of four bugs that we planted: a read beside a write of its key,
a read that shares the answer of a `gat`, a read beside a flush, and a step that passes one which waits. With the meta commands in the dictionaries, searches of 118,241 inputs
here and 535,513 in `gateway_parser` found nothing.

## After the fixes

At `28299fc`, each with one CPU of a busy machine for 20 minutes, `packet` ran 11,148,936 inputs and `protocol` 562,105. Neither found anything.

## Credentials, backups, batches and changes to the map

Each had about 45 s on a busy machine, and found nothing. `store_messages` now also reads what it wrote as a batch, and scans it from any cursor. The disk's two write format 12.

| target | inputs tried | edges |
|---|---|---|
| `credential` | 1,212,637 | 963 |
| `pair_keys` | 2,317,805 | 122 |
| `backup` | 1,283,105 | 826 |
| `map_change` | 1,060,733 | 3,064 |
| `store_messages` | 398,821 | 4,356 |
| `gateway_binary` | 7,986 | 2,505 |
| `log_reader` | 2,965 | 3,162 |
| `snapshot_reader` | 455,922 | 2,297 |

## Policies, whole folders and the order of a backup

| target | what it checks | inputs tried | edges | found |
|---|---|---|---|---|
| `policy` | The credentials allow just what the text lists, or nothing is written. | 7,125,192 | 3,709 | nothing |
| `folder` | Harm to any file of a real folder of format 11 changes no value unnoticed, in an export before a start or after one. | 4,318 | 6,313 | nothing |
| `backup_order` | The keys that a restore would write are those that it checked. | 1,490,498, after the fixes | 341 | [two bugs](bugs/two-scans-of-a-backup-share-a-number.md) |

The search of `folder` is shallow: its log has 6.6 MB, so a busy machine tried four inputs a second. No bug was planted for it, or for `policy`.

## Not covered

`pair_keys` tries only datagrams that must not open. `folder` opens the log and the small files as a start does, but starts no replica, and does not harm the proof in memory.

Raft's messages are fuzzed only as far as their decoding. No fuzzer found the flaws in
[what a recording can do](encryption.md#what-a-second-reading-found), nor that a client could ask a shard to remember it for
ever. Reading did: no target states those promises.

## What Shuttle does not reach

Shuttle explores orders of execution, not weak memory. It does not reach memory that is shared with the kernel or with an attached process.
