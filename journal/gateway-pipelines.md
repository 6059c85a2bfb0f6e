# Ordering by key, reading only what can be finished, and the meta commands

**Problem.** [The first design](gateway.md) ran a pipeline in phases, and looked at 32 KiB of it with `MSG_PEEK`. Reading the code showed two faults. A phase
waited for all of the one before, so a dead shard used up the time of the healthy requests behind it. And what was put back in the socket got a new
40 ms when it was looked at again, so the promise of 50 ms held only by not counting the first look.

## What waits for what

These were weighed by reasoning, not measured.

1. Phases for each shard. A dead shard is then alone, but `set a`, `get b`, `set c` on one shard still take a flush each, and all that has been read must end in 40 ms.
2. Conflicts for each key, between whole requests. A `get` of a live key and a dead one then holds up the next write to the live key.
3. Conflicts for each key, between *steps*, each of which is one key of one request.
4. Sending a read that follows a write through the log with it. Any pipeline would then take a flush for each 128 requests. But the replies are kept
   on three replicas for retries, and one message could not hold those of a request.

We took 3. A step that waits holds up the later ones of its shard, since the store's writer needs deadlines that never fall. What is lost is the order between a
read and an earlier write to *another* key. Across shards that had to go in any case, and two writes never had it.

## How much to read

Without a look there is no knowing what a read will bring, and the worst is one key that is written and read in turn: a flush for every 12 bytes. So a read takes 128 bytes
beyond the value in progress, and the next follows only while nothing waits. A `get` of 300 keys takes 17 system calls in this way, yet no part of `recv`
took more than about 1% of [the profile](gateway-speed.md). The first 32 requests after a pause are read whatever is in flight, which keeps the bound that clients could check before.

A dead shard would now cost a long pipeline 40 ms for every 128 bytes. So once it has left a call unanswered, what was waiting in the socket for it is refused at once, for 32 KiB.
That is the old rule for a silent store, made for each shard. At first we kept it for reads and writes apart, since a shard without a leader can still be read. But 500 pairs of `set` and `get` to frozen
servers then took 80 ms, a timeout for each kind.

A `get` is now started whole, where it used to go 1,024 keys at a time. We missed at first that this takes the connection's thread half a microsecond a key, and more in memory that it has not touched before:
500,000 keys had their `timeout` after 943 ms. No such `get` can succeed, so one with more than 250 keys for each millisecond of the timeout is refused at once.
The first `get` of 10,000 keys on a new gateway still took 34 to 108 ms, nearly all in the kernel: on this virtual machine the first touch of a huge page took 4 ms at the median, and 27 at worst.

With nine servers, the three of one shard killed, and pipelines in which half of the requests were for that shard:

| requests | healthy ones that failed, before | in eight runs after | the last reply, before | after |
|---|---|---|---|---|
| 32 | 16 of 16 | 0 | 40 ms | 39 to 40 ms |
| 400 | 200 of 200 | 0 | 46 ms | 46 to 79 ms |
| 8,000 | 3,998 of 4,000 | 0 in seven, and 93 in one | 127 ms | 235 to 448 ms |

In that one run a write to a live shard timed out, and the rule above refused the 92 behind it. We did not find out why. Lone writes also time out on this machine now and then, with either design.

The black box's `times`, with seed 1 for 30 s, found nothing: no outcome of 315,000 was later than 50 ms.

## `gat` and the meta commands

`gat` and `mg` can change a key and return its value in one step.

1. Return the value through the log: the same trouble as 4 above.
2. Touch, then read. Another client's `set` between the two is returned, but was never touched.
3. Read, then touch on condition of the version, and start again if that fails.

We took 3. It is atomic, a refusal still means that nothing ran, and an `mg` with `N` or `R` that finds a fresh value costs only a read. The price is that a key which others
replace in every flush can starve it.

Leases and stale values need two bits on each item. They fit in the header's padding, and in a snapshot they lie above the flags in one number of variable width, so old snapshots read as before.
`h` and `l` would make every read a write. meta-memcache asks for both in every `get`, so they cannot be errors. They are left out of the reply, which is better than a figure that is made up.

We learned the meaning of the flags from a running memcached 1.6.18, and a test sends both the same 6,000 random commands. The surprise was that flags act in order: `t T60` shows the old
time to live, and `T60 t` the new. The version now starts with 1.6.18. That made `memccapable` fail, since it then expects `version` to ignore its arguments.

## The rules as they stand

A request has 40 ms from when the gateway reads its last byte, unless `--timeout-ms` gives more. That includes its wait for a thread, and for earlier requests
for the same key. The gateway never looks at bytes without reading them, and reads only what it can take on. The rest stays in the
socket, where TCP holds the client back and no clock runs.

- **A pipeline of up to 32 requests** and 32 KiB has all its replies within one timeout of its arrival.
- **A longer one** is read 128 bytes, or one value, at a time. Reading stops while a request waits for another, while one has used half
  of its time, at the limits on what is in flight, while the window is full, and while the client is not reading its replies. So a pipeline of any length can succeed.
- **A dead shard fails only its own requests.** Nothing waits for a request to another shard, though replies keep their order. While a pipeline is
  held up, the gateway probes the shards with writes that change nothing, and with reads where those are refused. Once a call has gone unanswered, the requests that were waiting behind it are `busy` at once
  if their shard is silent, until it answers again. So dead shards delay a pipeline by one timeout in all, and a bulk load a little longer.
- **A full gateway says `busy`.** Threads that fall behind read the start of each pipeline, and start requests whenever they have nothing else to do. Those that have waited for under an eighth of the timeout go first, so what starts has time for the store.
  One that has only a quarter of its time left by then is refused, with no work done on its keys, and so is what waited in the socket behind it. A few lone requests for one key may pass the line.
  While it refuses, it reads long lines in pieces of up to 32 KiB, and the time of whatever comes with them starts too.
  Reading and refusing take time too, so clients should pause after `busy`: 1,000 that did not left a gateway about half of its best rate.
- **Large values wait for the link, and small reads pass them.** Values that do not fit in 64 KiB for each shard, or in 3 ms of the link for all, take a second call, and a gateway has only 3 ms of those on its link at a time, going by `--link-gbit`.

Raise the timeout for replies of many megabytes, or for pipelines that alternate reads and writes of one key on slow disks:
each write then needs a flush of its own, and up to 16 such pairs are read at once.

Reads go to the store as one call for each shard, whether they come as one `get` of many keys or as a pipeline of `get`s or `mg`s.
All connections share the reads of a hot key. Keys that were refused are asked for again, while there is time. If any key's shard still fails, the whole `get` is answered by one of
those two lines, because the protocol could show that key only as a miss. With `mg`, each key has an outcome of its own.

Replies that follow a `noreply` write wait for it for under half of a timeout. Such a write counts for 1 KiB beside its key and value, and a large value stays in the socket until there is memory for it.

A value is counted from before it is asked for. Room for those of unknown size comes only from the pool's first quarter, and what does not fit
in it takes a second call.

TLS is read a record at a time, so up to 16 KiB of a pipeline that is held back waits in the gateway and not in its socket.
