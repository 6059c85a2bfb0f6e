# How many replicas a server may hold

One command [stopped a whole cluster](bugs/a-cache-of-many-shards-stops-the-others.md), so the commands need a limit.

Three servers with default settings each held a replica of every shard. Their CPU time was read over 6 idle seconds, and one client then made 100 writes. Each row is one run of `2eaeb485`, in an optimised development build. Other work kept the machine's load at 60 to 90 on 32 CPUs, so the writes' times show only where the knee is.

| replicas | % of a core | of that, the engine | MiB | median write, ms |
|---|---|---|---|---|
| 30 | 5 | | 43 | 3.0 |
| 120 | 9 | | 54 | 2.9 |
| 500 | 25 | 19 | 82 | 7.3 |
| 1,000 | 50 | 41 | 119 | 7.3 |
| 2,000 | 85 | 69 | 154 | 80 |
| 4,000 | never ready | | | |
| 8,000 | could not be founded | | | |

So an idle replica takes 0.045% of a core, and one core carries about 2,000 and nothing else. The limit is half of that. A fleet of 1,000 servers with four caches has 120 on each.

| option | why not |
|---|---|
| A limit for each core | The map does not know a server's cores, and `config map` runs before any server does. |
| A few hundred, and a flag to pass it | 1,000 work, and the manual advises a shard for each server that a cluster may ever have. A flag would bring back the outage that nothing undoes. |
| Check it wherever a map is read | A cluster that is over the limit must still start, and repair must not stop at it. |

`ShardMap::check_load` is asked for a new map, a new cache and each change of the servers. It goes by the fullest server, or by the mean once drained servers are empty. It lets a cluster that is over the limit do anything but gain shards, and a silent server can always be drained.

Read copies are not counted, and their idle cost was not measured. Neither is a cache that is added with an editor checked.
