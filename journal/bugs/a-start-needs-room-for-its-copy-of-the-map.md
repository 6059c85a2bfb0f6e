# A server does not start without room for its copy of the map

**How it showed.** A neighbour had taken all of a disk, the spare file's room included, and the map had changed while the server was down. Each start failed with "cannot use last.toml", though the log had 2 MiB for itself, and could have served reads and deletes.
That was a test on tmpfs. On ext4, three real servers started on disks that had no blocks left, and all exited on disks that had no inodes left. They now serve there too.

**Who found it.** A reader of the disk layer.

**Cause.** The log takes its room ahead as it opens, and the failure to save `last.toml` after that ended the start.

**Fix.** Such a start warns and goes on. It removes the mark `confirmed`, since its copy is no longer the last map that it used. The copy is [tried again](the-copy-of-the-map-waits-for-etcd.md) about once a second, and holds nothing up meanwhile.
A start still fails, and says to free space, if the log cannot take one small write that it needs, or if a replica must be set aside. A later map still waits for room.

**Test.** `a_server_that_has_no_room_for_its_copy_of_a_new_map_starts_and_keeps_it_later`.

**Cost.** Until there is room, `last.toml` is behind the folder. If the server restarts then, with etcd down and no later map in its file, it refuses to start until it is given one.
