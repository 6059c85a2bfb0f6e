# A restart while DNS or etcd was down lost the latest addresses

**How it showed.** The restarted server was not ready after 30 s. With a file and no DNS, it called its peers' first addresses. With etcd down, nobody learned its new one.

**Who found it.** A tester of the fleet, on real processes.

**Cause.** `last.toml` was read only with etcd, and there only a steward's change of the map carried an address.

**Fix.** With a file, names that do not resolve keep their addresses from `last.toml`, unless the file is later. A follower that has lost etcd looks the names up itself, and keeps the answers until the map has new addresses, or for 30 s after etcd is back. A copy that was saved with those still counts as etcd's version.

The first version took every answer. A model that tested it saw a restart of etcd send a gateway with a stale resolver to the wrong addresses for 30 s. A follower now compares its answers with the map's addresses whenever those change, and takes none that etcd has contradicted. `a_follower_that_loses_etcd_takes_no_answer_which_etcd_has_contradicted` shows it.

**Other options.** If only servers looked names up, one that clients cannot find could come to lead.

**Test.** `a_name_that_cannot_be_looked_up_keeps_the_address_that_the_server_last_saved` and `a_follower_looks_names_up_while_etcd_is_down_and_its_saved_copy_is_confirmed_later`.

**Cost.** Each follower looks every name up at its start, and when an address changes. Up to 20 look-ups a second for each follower while etcd is down. A client that starts meanwhile keeps its copy's addresses until etcd is back.
