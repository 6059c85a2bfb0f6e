# A client of an earlier release stripped the map's file

**How it showed.** With the map in etcd and format 13, a gateway of `0d5881fc` shared `map.toml` with the server on its machine. After `oncue cluster copies 5`, commands on that file failed with "this copy and etcd's differ". The server, once rebooted, had none of its 6 shards after 60 s, with etcd healthy.

**Who found it.** A model that tested upgrades, on real processes, before format 13 was released.

**Cause.** Every follower keeps its file up to date, and writes only the fields that it knows. The result had etcd's version and other contents, which is how an edit by hand looks. `use-etcd` on an empty etcd would also have published it, and a server without etcd would have run by it. Without `stays_counted` or `recorder_only`, that can mean weaker rules for warrants.

**Fix.** A file of format 13 begins with `has_fields_of_format = 13`, which such a client drops with the rest. A copy of etcd's map without that line is stripped:

- It gives way to a whole map of the same version, if it differs only in fields that format 12 lacks. The file is then mended.
- It is never changed or published.
- A server starts from its own `last.toml` instead, even if that is older.

Comparing without the new fields was the first idea, and is not enough by itself. It cannot tell a stripped file from one whose copies an operator has turned off, so it would pass over an edit, and has nothing to compare with when etcd is empty.

**Test.** `stored_map::stripped`.

**Cost.** One more line in the file. A map that is written by hand with format 13 and an `[etcd]` table needs it too, and `use-etcd` says so.
