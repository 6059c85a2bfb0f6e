# The gateway, backups and restores beside memcached

**Problem.** Volatile caches, the binary protocol, TLS, backups and restores were all built without being timed.

`lab/peers/beside_memcached/run.py ONCUE` gives one client to memcached with four threads, and to a gateway of `oncue up` with its three servers. All share one machine's loopback, with no pinned cores.
Values have 400 bytes, keys are drawn by Zipf 1.01, a tenth of the mixed requests are sets, and every answer is checked. It then offers `demo.toml` to the durable cluster, alone and while one backup follows another.

It is not like for like: memcached keeps one copy, and answers from the process that the client reaches.

## Figures

These are of one run of `a8e15723` with 300,000 keys, on a 32-vCPU guest that lost 1.5% of its time to the hypervisor. They show sizes, and the tails are mostly that noise.

| text, binary, TLS | lone get, µs | lone set, µs | thousands of requests a second on 64 connections | load, s |
|---|---|---|---|---|
| memcached | 90, 68, 103 | 76, 39, 117 | 222, 236, 160 | 0.6 |
| volatile | 379, 374, 423 | 843, 785, 926 | 71, 69, 54 | 4.1 |
| durable | 427, 375, 402 | 1,450, 1,222, 1,425 | 60, 73, 71 | 5.8 |

So for single keys a gateway serves about a third of memcached's rate.

A backup took 1.5 s, or 0.7 unpaced, and a restore 10.7 s, or 2.6. Alone, 99.6% of pages and all writes were in time.
Beside backups to memory that was 98.6% and all, and beside backups to the servers' own disk 97.3% and **95.3%**.
