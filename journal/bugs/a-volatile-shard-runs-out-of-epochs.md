# A volatile shard runs out of epochs

**How it showed.** By reading the design. No run has come near it.

**Cause.** A position has 16 bits for its epoch's number, and a client refuses a lower one. Each renewal takes up to three numbers, after random skips that end at 24,576. So a shard can begin again about 13,000 times.
Two servers that crash together every ten seconds would use those up in a day and a half.

**Fix.** The number has 32 bits, and the last quarter of the positions is divided into 2²⁴ epochs of 2³⁸ entries. That makes 5.6 million renewals, or 21 months of such crashes. A shard begins again when it has used seven eighths of a short epoch, which takes three months at 30,000 requests a second.
Numbers are saved without their width, and positions up to epoch 49,152 are as before, so nothing changes for a durable shard or for disk format 11.

| also weighed | verdict |
|---|---|
| Numbers that wrap | Clients keep their positions by an atomic maximum, and every restart rule orders epochs. |
| A wider position | It would add bytes to every read and every answer. |
| Another division of the bits for volatile shards | Whoever reads a position would have to know its shard's class. |

**Cost.** A request still names its epoch in 16 bits. Beyond those, only a session's position keeps it from an earlier epoch, and a shard whose folders are lost cannot learn its number from a client, which then needs a restart.

**Test.** `a_shard_begins_again_after_millions_of_epochs`, `each_epoch_has_positions_of_its_own_for_as_long_as_it_lasts`. No test fills a short epoch.
