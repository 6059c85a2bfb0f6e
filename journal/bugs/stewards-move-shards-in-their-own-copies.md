# Each steward moved shards in its own copy of the map

**How it showed.** Each server had a copy of the map, in a folder that it could write. After a power cut a dead server was drained, as the guide says, and the file was installed. The stewards carried the drain out in their own copies. Four moves were made that the operator's map never had, two hung, the operator's later files were passed over without a word, and a restart on one was refused. No write was lost.

**Who found it.** A tester of the operator's tools.

**Cause.** Nothing checked that a steward's file was the one that the others read.

**Fix.** A server's status names its file, by its inode and the time at which that last changed. A steward changes a file only within five seconds of seeing that most of the servers which answer, and at least two, read that same one. Otherwise it logs that they read copies, and so do `status` and a command that waits. The drain still ends the wait for the dead server. Versions could not show this: three stewards make the same change, and by then the copies have left the operator's.

**Test.** `a_steward_asks_for_moves_only_in_a_file_that_most_servers_read`.

**Cost.** The status call has a few more bytes. No shard moves on a shared filesystem that gives each machine other inode numbers: use etcd there. Machines that are cloned from one image seem to share the file in it, until it is first changed. A program with its own servers must set `ServerConfig::map_hook` to have the check.
