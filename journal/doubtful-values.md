# Values that may or may not be there

## The problem

Three known issues had one shape. After a loss, a server could not tell whether a key had some value, and had only two answers: the value, or nothing. Each was wrong in some history.

- An export [printed a refused `add`](bugs/an-export-prints-a-refused-add.md).
- An export [took a client's value for records](bugs/an-export-takes-a-value-for-entries.md).
- A delayed flush [spared a value that it should have taken](bugs/an-unmeasured-outage-blurs-expiry.md).

All three now give a third answer, that the value is *doubtful*. An export writes it to a second file, and a read of it fails.

## An export

| option | outcome |
|---|---|
| Log a bit of outcome for each conditional write | An outcome is known only after the commit, so it would ride in a later entry, and the last ones would lack it. It says that an `append` stored, and not what. It does nothing for older folders. Not built. |
| Keep a set of tainted keys in one run of the log | It needs a hook in each kind of write, and loses the key's last sure value. Not built. |
| **Run the log three times** | Chosen. The state machine is unchanged. |

The first run leaves out each write whose value depends on what is lost, and its result is printed. The second runs everything, as earlier releases did. The third also stores every `add`, `replace` and `cas` whatever its condition, since the second may refuse one that was saved. What those two have and the first lacks is doubtful.

We first meant to trust a key again once it had been set after the loss. That is wrong. The lost part may hold a delayed flush, which can come between the `set` and an `append`. The count of versions is lost too, so no `cas` can be judged. Only a key that was deleted is known, since a flush leaves it so.
Even a delete may be a retry that a later leader logged again, and that did not run. So after a change of leader, a client's first request makes no key known.
A late write is dropped if a later change has overtaken it, and that change may be lost. So even a late `set` is doubtful.

Two cases are taken as they look. An entry that was never committed counts, at the end of a log or just before a loss, since the last saved writes look the same. So does a request that arrived after a later one of its client, if that one is lost. The client of either was told only that the write may have run. The first [has since become doubtful](bugs/an-export-prints-unsaved-writes.md).

In the released archives, each damaged log now prints four values that the earlier releases did not. They are what four keys held before a conditional refill made them stale.

## Records that a value cannot pass for

| option | outcome |
|---|---|
| Encrypt or escape what is written | It costs every write, and nobody could find a key in a file with `grep`. |
| Signposts at fixed offsets, where no value can be | It needs no secret and survives a lost start, but takes a layer under every read and write of a snapshot, and cannot be put into the library's log. |
| A checksum keyed by the offset alone | A value of a megabyte has room for tens of thousands of guesses at its offset. |
| **A random secret in each record** | Chosen. The search after damage is a search for those bytes. |

A snapshot has its secret in each chunk's header, and its checksums go on from that and the offset. The first header is at a fixed place. If that is lost, the secret is taken from a run of chunks that is too long for a value. A smaller file then has only doubtful keys.

The log's batches have had a secret since format 11, but a purge copies entries into batches that the library makes without it. So in format 13 each entry has a mark in its unused `context` field, which a purge copies, and a read removes. A log in `set-aside/` is written without marks.

Three things failed on the way:

- A test zeroes the first 100 bytes of a one-file log. Nothing then said what the secret was, and every key became doubtful. The folder now keeps it in `log-id`.
- That file first held only the present log's secret. But a start replaces a damaged log, whose copy needs the old one. It now holds the last 16.
- At first a guessed batch counted beside the proved ones, only with its entries marked as doubtful. A crafted batch then had the proved entries dropped, by its record of where the log begins. In a file that has marks, a run is no longer believed for reaching the end.

A snapshot of format 12 that has lost its start cannot be told from one of format 13. So over 2 MiB of its values could pass for proved chunks, if their author foresaw every byte between them.

## A flush in doubt

A flush whose moment an outage has blurred comes when it is surely due, and spares what was stored since it may have been. All that it spares is doubtful, and all that is older is gone. So one number says which values those are: the last version at that moment.

| option | outcome |
|---|---|
| A new reply, or a new refusal | Clients of the last release could not decode it. |
| Refuse dependent writes as the log is applied | That changes what an entry does, so it would wait for format 13, and need a new kind of entry. |
| **Views and leaders heed the number, and the log's effect is unchanged** | Chosen. It works in format 12, whose readers pass over the new field. |

A view already fails the read of a value that is overdue while its log is stuck, and a doubtful value takes the same path. So every client and gateway ends the read as `Busy`. A leader refuses an `add`, `append`, `touch` or the like of such a key, after splitting it from the rest of its request. Otherwise its reply would tell of the value, and an `append` would make it sure.
That refusal was `Invalid` at first. With a gateway of `0d5881fc`, a `noreply` count then held up its key for a minute, and the cure with it. It is now that of a full disk, behind which a `delete` or a flush replaces the waiting write. A `set` still waits.

- A `delete` must run, since it is a cure, and replies as if the value was there.
- A write that a leader took just before the flush can wait in its line until just after. It then acted on the spared value, until [a later fix](bugs/a-backup-launders-doubtful-values.md).
- Until the flush comes, every value is read. So a flush can be late, as any expiry can after such an outage.
- A backup had no place for a mark, and kept the values, since to drop them could lose saved writes. The same fix gave it one.

The combined search's first check of this failed in 14 of 400 seeds with no outage at all. A waiting flush is reported as saved when a later one replaces it, even if that one is then given up. Three more in 6,000 had a replacement that was still waiting. The check now takes no such flush as evidence.
With the fix taken out, that check failed in at most one of 400 seeds, since random strikes seldom leave a flush in doubt. So each run of a flushed cache now ends with a power cut that no clock measures, and 26 of 100 seeds fail without the fix.
