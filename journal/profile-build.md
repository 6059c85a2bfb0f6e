# A build with a profile

**The problem.** A trial build with a profile saved a tenth of a server's CPU, but took a script, a preloaded C library and 17 minutes, and was trained on the workloads that it was then timed on.

`cargo xtask release` does it in one command, and trains on `workloads/training.toml`, for which no figure is reported.

- The rigs kill their nodes, which then write no profile. The trial had a library that made them exit. Now the counters are mapped from their file, so a killed node loses none.
- That cannot be done for the targets of indirect calls. With those left on, every file was "truncated". So they are off, and that part of the gain is forgone.
- The trial also had fat LTO and `x86-64-v3`, which gained about 3% by themselves. They are left out: one makes the build several times longer, and the other makes a program that some machines cannot run.
- The training first had packet loss, which needs `nftables`. It was taken out.
- Code that the training never runs counts as cold. That includes both gateways, which were not timed.

