# Backups

**Problem.** A running cluster could not be backed up. Copies of its folders had to be taken with every server stopped, restored only into the same servers, and left running gateways stuck.

These were weighed on paper, and only the chosen ones were built.

| to take one | verdict |
|---|---|
| Each server writes snapshots to its own disk | It needs free space there, and a way to collect the files. |
| The command joins each shard as a learner | It would touch the rules for moves. |
| A cursor over the live table, as in Redis | No shard would be of one moment. |
| **A replica keeps one view, and the command reads it in parts** | Chosen. A view is one pointer, and a linearizable read first gives the position that it must have. |

| to restore one | verdict |
|---|---|
| Write first snapshots into new folders, as `import` does | It is fast, but needs every folder on one machine, and a new founding, which restarts all clients. |
| **Write the keys as a client** | Chosen. It fits any cluster, and clients' positions stay good. It takes as long as any load, and is not atomic. |

The file has its own frames, and not a snapshot's pieces, so that it need not change with the disk format. Several shards are read at once into one file. A scan that breaks off leaves its frames there, and only a closing frame makes them count.
