# Reordering dropped notes

**How it showed.** Three servers were 90 ms of round trip apart, with up to 2 ms of jitter each way that reordered datagrams, and no loss. Each shard held 9 to 19 elections in 35 s. Under six writers, 247 writes were saved in 25 s, against 1,312 without jitter, and with one server dead 14 in 20 s. Nothing was lost. Jitter that kept the order did no harm.

**Who found it.** A model that tested far servers behind a router of its own, and had not written the transport.

**Cause.** A server dropped a [note](../../docs/protocol.md#one-way-messages) unless its datagrams came in order, and counted nothing. The link then sent each frame again in a call, while later frames and heartbeats waited behind it. Between near servers that takes a few milliseconds, and here it took longer than a follower waits.

**Wrong guesses.** Nearly every grant's lease had expired, but that is so on any path this long. A first trial with large packets changed nothing, because only the interface's MTU had been raised. With `--mtu 9000` too, the elections stopped.

**Fix.** A session keeps runs of pieces, and joins two when both their datagrams' numbers and their offsets meet. The same run then had no election, and saved 950 writes in 25 s, and 535 in 20 s with one server dead. Each figure is of one run on a loaded machine.

**Test.** `notes_come_whole_although_their_pieces_overtake_each_other`.

**Cost.** A session holds up to 32 KiB of unfinished notes, where it held 16 KiB, and a piece that comes early is copied again. The pieces of a *request* that overtake its announcement are still sent twice.
