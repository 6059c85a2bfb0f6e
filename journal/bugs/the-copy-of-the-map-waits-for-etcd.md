# A copy of the map that found no room is not tried again while etcd is down

**How it showed.** A real server started on a full tmpfs, after the map had changed. Then etcd died, and space was freed. 8 s later both `last.toml` and the server's own file of the map, on another disk, were still old.
It was restarted, and refused both: "has been used with version 4 of the map".

**Who found it.** A tester of [the fix](a-start-needs-room-for-its-copy-of-the-map.md) that brought it.

**Cause.** The server left the next try to whoever follows the map, by returning an error. That follower tries nothing until etcd answers, and does not bring its own file up to date after an error.

**Fix.** The server tries its copy again by itself, once a second. It returns no error for a map that it does use, so its own file is brought up to date at once.

**Test.** `a_server_that_has_no_room_for_its_copy_of_a_new_map_starts_and_keeps_it_later`, which now waits for the copy and calls nothing.

**Cost.** None.
