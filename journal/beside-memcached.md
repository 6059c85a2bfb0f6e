# The gateway, backups and restores beside memcached

**Problem.** Volatile caches, the binary protocol, TLS, backups and restores were all built without being timed.

`lab/peers/beside_memcached/run.py ONCUE` gives one client to memcached with four threads, and to a gateway of `oncue up` with its three servers. All share one machine's loopback, with no pinned cores.
Values have 400 bytes, keys are drawn by Zipf 1.01, a tenth of the mixed requests are sets, and every answer is checked. It then offers `demo.toml` to the durable cluster, alone and while one backup follows another.

It is not like for like: memcached keeps one copy, and answers from the process that the client reaches.
