# Getting past a stalled lane

## The problem

Any core takes over a stalled one's socket, but not a lock that it holds. With every core losing a tenth of its time, in stalls of 1 to 27 ms, bare UDP kept 99.96% of calls
within 2 ms. We kept 94%, and about 98% once [brief reads](brief-reads.md) had ended the refusals. The misses were spread evenly over the services.

A caller's lane is locked for about a sixth of the time, and a server's for a tenth. A stall that begins there holds up *every* call of the lane until it ends, where any other
holds up only the one or two in its core's hands.

## Options

| | |
|---|---|
| **New calls leave by the next lane** while a caller's is stuck. | Built. It is one word that the dialer reads. |
| Hedge an overdue read on another lane of the same server. | The first version did, and [it fed storms](storms.md): a caller cannot tell one stuck lane from a whole host that is behind. It also waits 700 µs first. |
| **The server says so.** | Built. A core that finds the lane stuck has its own lane send `Stalled`, which like a `Reset` needs nothing of the session. The caller hedges at once: on another replica, or else on a second session to the lane beside. A host that is merely behind never sends it. |
| Answer the read from another lane, with no session. | Not built. The session holds the replay window, the nonce's counter and the watermark that keeps two runs apart. |
| Several locks for each lane, each for some of its sessions. | Not built. It would cover writes too, but every table and timer would be split, and each would be colder in the cache. |

A lane counts as stuck once three waits for its lock in a row have been in vain, which is some tens of microseconds. Later comers then try only once. Before, each datagram
for a stuck lane cost the core that stood in a whole wait.

Writes still wait for the lane, since a second attempt at one is never safe.

## What it gains

`steady` at 1,000 on a full slice, with that noise, three runs in turn. The guest also had real steal, which is in brackets.

| | calls within 2 ms, % |
|---|---|
| before | 95.96 (3.3%), 84.2 (1.4%), 98.48 (0.1%) |
| both ends go round | 99.79, 99.83, 99.73 |

Only the third run before is a fair comparison. We did not time the two halves apart on a full slice. On five cores, with noise at the server alone and no `Stalled`, 0.75% of calls were late,
which is why we built the second half. A third of what is left is writes. Six to fourteen calls in 10,000 are still admitted and then found late, which is over the SLO's limit for a quiet machine. They come again, and none is refused.
We take them to be the reads that a core holds, or has just put in its lane, when it stops: at 38 stalls a second and 19,000 calls, one read for each stall would be 20 in 10,000. So only not counting them would meet that limit.

The simulator has no locks, so it says nothing of this.
