# Servers that run, but are not well

## A log that is blocked

Once in 16 tries a server with a full disk passed `/ready` while its shards waited for it. `/ready` asked only whether each replica
had applied what its leader had committed. A trusted replica applies entries before its own flush, and a leader sends a follower 16
messages that it has not acknowledged. So if the log blocked within the last few writes, the replica stayed up to date for as long as the
shard committed nothing, and the shard could commit nothing because of it. Five large writes to a full disk show it every time.

| option | |
|---|---|
| Fail `/ready` whenever a replica says that its disk is full. | That is also said of a flush of 150 ms, and of a disk that is in its reserve and still saves. |
| **Fail it while one write of the log is refused, or has taken a second.** | Chosen. The thread that writes knows, and it covers a disk that hangs. |

A failed flush ends the process. The kernel may mark the pages clean and keep them, so a start drops the log from the page cache before
it reads it. That step has no test.

## Staying unready

Silence and unreadiness share one clock. With two, a server that keeps crashing would reset both. Progress is a new high in
the applied index or in a snapshot's chunks. Mere change would count a snapshot that is sent for ever to a disk that cannot hold it.
A falling lag would be stricter, but the lag rises all through a sound snapshot. The price is that a replica that is too slow ever to catch up is not given up.

"Its shard has a leader" is not enough to blame a replica: with one log blocked, a restarted replica has a leader and still cannot be admitted.
The test is the one that `can-stop` makes, that the others are a ready majority.

`can-stop` asks the peers. A leader could put its view in each heartbeat, but that costs bytes all the time, is 220 ms old, and says
nothing of a server that is down.

## Memory

No margin is kept below the limit. One of a tenth would refuse to replace a server that is 95% full with its twin, and leave its shards a
replica short. Servers are ranked by tenths of their limit and then by count, since exact bytes would let a few keys upset the spread of calls.

## Scrubbing the log

| option | |
|---|---|
| Read each entry through the library. | It reads the page cache, and skips files whose entries are dead, though a start reads those too. |
| Snapshot, and wait for the damaged file to be purged. | The library purges only beyond 96 MiB, which an idle server never reaches. |
| **Check the batches ourselves, with direct reads, and swap in a new log.** | Chosen. It ties 25 lines to the library's format, and a test fails if that changes. |

The first fault test found two logs set aside where it expected one. It had struck the new log as well, in the moment between the swap and the move to `damaged/`.
