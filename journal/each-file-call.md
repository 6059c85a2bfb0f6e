# A fault at each file call

**Problem.** The simulation's disk is ideal, and the fault tests break disks whole. Nothing failed one call of a start, a snapshot, a purge or a rebuild.

**Choice.** The tests run the real disk layer in a child under `ptrace`, and stop it at each call on its folder. A file interface of our own would have missed the calls that the log's library makes by itself, and [the worst bug](bugs/a-failed-read-cuts-the-log-short.md) was partly in those. FUSE would need root.

- Each call fails once with `EIO`, and once for want of space or memory. The child is also killed before each write, flush and change of a name.
- The tracer notes what each flush saves. From that it builds five folders that a power cut could leave, with old, new or mixed names and sectors. It does so before each call, and after each fault. After a kill or a failed flush it does so again behind a restart.
- Each folder is opened as a start does. A sound one must be whole, and must be seen to be bad once its last write is cut off. A bad one must stay so, and keep the writes after its damage.

| work | calls |
|---|---|
| a first start | 136 |
| a start | 286 |
| a start on either of two bad disks | 308 and 312 |
| a snapshot | 39 |
| a purge | 71 |
| a rebuild | 199 |
| a log file that fills | 27 |

It also found [two ways to condemn a sound disk](bugs/a-fault-in-a-start-condemns-a-sound-disk.md).

**Cost.** About 5 minutes of CPU, mostly for the stops. The first version had not ended after 18. It traced each child from its first instruction, on any CPU, and restarted after every fault.

**Not covered.** Two failed calls in one life, short writes, a replica that leaves, and any machine but x86-64. The child runs the disk's steps of a server, and no replica.
