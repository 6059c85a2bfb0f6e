# `replace` gave a known server the old one's domain

**How it showed.** `replace s0 s3=ADDRESS` relabelled s3, which was in another rack. Shards then had two replicas there, and with that rack down 37 of 60 keys could be read.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** The old server's domain was the default for every heir.

**Fix.** Only a new server takes it. Besides, `add` and `replace` refuse an empty name and an address that nobody can call, and `replace` said when the old server was not in the map, which [now fails](replace-passes-for-a-mistyped-name.md).

**Other options.** That last case still exits with 0. A finished `replace` may be run again, and the map does not tell that from a mistyped name. A field for it would make the release before refuse the file.

**Test.** `an_heir_that_is_in_the_map_keeps_its_domain_and_a_new_one_takes_the_old_servers` and `no_server_is_added_without_a_name_or_an_address`.

**Cost.** None.
