# One CPU idles in a flood

**Problem.** With four servers on two CPUs, the audit's `swamp` has [too many timeouts](bugs/flood-on-shared-cpus-times-out.md), and [its lightest load is refused](bugs/gates-close-on-servers-that-wait-for-cpus.md).

**Outcome.** Nothing below is kept, and both bugs stay open.

The servers had two CPUs that nothing else used, and the gateways and clients shared two more. The rest of the virtual machine was busy, the build had debug assertions, and its speed drifted twofold between runs.
In three audits, seven steps of 18 had 0.4 to 1.7% of timeouts, all with 4 to 32 connections. With four connections, 5 to 26% were refused.

## The trace

These are one gateway's counts in 2 s of each load.

| | lighter | heavier |
|---|---|---|
| Saved writes, and their attempts | 2,939 in 2,409 | 3,942 in 2,919 |
| Such an attempt's mean time, and the part for which its leader held it | 11.6 ms, 9.3 | 16.9 ms, 14.3 |
| The gate's window, and the places that its server let it keep | 30, 28 | 18, 18 |
| The time that the gate wanted a write to have left, of 40 ms | 22 ms | 31 ms |
| Refused for that, after waiting for their shard's last attempt | 112 | 1,404 |
| Refused after the engine had sent them back | 111 | 964 |
| Refused after waiting for a place | 2 | 1,064 |
| Other refusals | 46 | 228 |
| Timeouts, and the mean time with which their attempts had left | 31, 30 ms | 85, 35 ms |

So no margin can end these timeouts, and the margin that they provoke causes the refusals of a light load. An attempt has little over one write, so the CPUs are filled by what each round costs, even with four connections.

**The scheduler made the long tail.** For two fifths of the time one of the two CPUs was idle. Yet the servers' threads waited for 1 to 1.8 ms on average, and for up to 13, in the other's queue.
That takes a block device. The CPUs were 19% idle under a flood with ext4 on a loop device, and 1 to 3% with a tmpfs. The idle one mostly ran the logs' threads and the kernel's block worker. We guess that this worker's great weight makes its CPU look full to the kernel, but did not confirm it.

With two servers confined to each CPU, four connections saved 4,600 and 6,200 a second, against 850 to 2,300, and 0.2 and 0.4% were refused. One step of twelve had just over 0.4% of timeouts. So servers that must share CPUs do better with one each, shared, than with all of them.

## What was tried

Each ran in turns of a second with the unchanged build, for five or six turns, with 16 connections. Two such series of the unchanged build had 3,500 and 4,300 saved a second, and 0.87 and 0.45% of timeouts, which shows the noise.

| | saved a second | timeouts, % | unchanged |
|---|---|---|---|
| Slices of 0.5 ms for the store's threads | 3,800 | 0.74 | as above |
| Slices of 20 ms for the cores | 4,000 | 0.85 | as above |
| The cores at `nice` 5 | 3,500 | 2.33 | as above |
| The logs' threads confined, two to a CPU | 4,200 | 1.28 | as above |
| The engine sends nothing back | 3,400 | 1.69 | as above |
| Whole servers confined, two to a CPU | 7,200 | 0.09 | as above |
| Cores always wake apart, and not only from 5,000 calls a second | 3,400 | 1.01 | 3,800 and 0.63 |
| So do the engine, the links and the log | 3,400 | 0.55 | 3,800 and 0.63 |
| A gate with too many silences keeps no places | 2,900; 6,200 | 0.21; 0.20 | as above; 6,400 and 1.29 |

Waking all threads apart cut the idle time from 20% to 4, but saved no more. With four connections it saved a fifth more, and 1.4% were refused in place of 2.7.

**Keeping no places** nearly keeps the promise on timeouts: in an audit, only the lightest step had over 0.2%, with 0.5. But where other programs are what makes servers slow, a smaller window is no quicker. A simulated light load then had 12% saved, against 83% with no gate, and a gate stayed shut after a flood.
Giving up only half or three tenths of the places, or doing so only as the gate refuses writers, also stayed shut. A gate still needs a way to tell whether its own writes are what its server waits for.
