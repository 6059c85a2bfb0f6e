# A build with a profile

**The problem.** A trial build with a profile saved a tenth of a server's CPU, but took a script, a preloaded C library and 17 minutes, and was trained on the workloads that it was then timed on.

`cargo xtask release` does it in one command, and trains on `workloads/training.toml`, for which no figure is reported.

- The rigs kill their nodes, which then write no profile. The trial had a library that made them exit. Now the counters are mapped from their file, so a killed node loses none.
- That cannot be done for the targets of indirect calls. With those left on, every file was "truncated". So they are off, and that part of the gain is forgone.
- The trial also had fat LTO and `x86-64-v3`, which gained about 3% by themselves. They are left out: one makes the build several times longer, and the other makes a program that some machines cannot run.
- The training first had packet loss, which needs `nftables`. It was taken out.
- Code that the training never runs counts as cold. That includes both gateways, which were not timed.

## What it gains

Three runs each of `peak`, in turn, on a noisy 32-vCPU guest. Steal was 0.5 to 5.3%, and no run held the SLO, so these show CPU and nothing about tails. The figures are % of the cores.

| | ordinary | with the profile |
|---|---|---|
| slice with 16 copies and a tenth of the keys, at 2,000: handlers | 32.6, 31.9, 29.5 | 31.3, 30.6, 30.3 |
| its transport | 45.3, 44.8, 46.0 | 40.6, 39.9, 40.4 |
| builder with 8 copies | 34, 35, 37 | 34, 31, 32 |
| cluster of 8 at 1,000: transport | 18.2, 17.1, 19.7 | 14.7, 14.7, 16.0 |

So a server saves about 7% of its CPU. The command took five minutes on 32 cores, beside another build. Every figure in [rig-with-copies](rig-with-copies.md) is of the ordinary build.
