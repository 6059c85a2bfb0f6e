# The data was out of reach once the map's file was lost

**How it showed.** After a drain the map's file was lost, and its backup was from the founding. The servers refused that, and no later copy existed.

**Who found it.** The review of `98c567c`.

**Cause.** A server kept `last.toml` only if the map lived in etcd.

**Fix.** It keeps the last map that it used in any case, and the refusal of an older map says so.

**Test.** `a_lost_map_file_is_put_back_from_a_data_folder`.

**Cost.** Each server flushes one small file for each change of the map. Not measured.
