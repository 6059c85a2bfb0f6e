# A placeholder was taken for an address

**How it showed.** A map was made before its names resolved, and later one name had no address. On IPv6 no server or client could start: "cannot call 0.0.0.4:7400; use one IP version". With no default route, clients exited if that name was the first server's. Elsewhere datagrams went to the placeholder, and the status blamed the firewall. No release had it.

**Who found it.** A model that tested deployment, and had not written [the placeholders](../kubernetes.md#a-server-without-an-address).

**Cause.** Only the commands that write a map knew what a placeholder was. The tests' pods all have IPv4 and a default route.

**Fix.** To the transport, an address in 0.0.0.0/8 other than 0.0.0.0 is a silent host of either IP version, and it is sent nothing. A client listens on the address that faces the first server that has one. If none has, it listens on `[::]`, which calls both versions. The status names the name.

**An option that was turned down.** Leaving such a server out of its shards' routes would change the replicas' indices, and every user of an address would need a case for none.

**Tests.** `a_server_without_an_address_is_silent_on_ipv6` and `a_server_without_an_address_is_silent_where_there_is_no_default_route`.

**Cost.** One comparison for each send. A map's file keeps its placeholders, so a client that starts from it while DNS is down reaches nobody. A gateway on the direct path that starts before any server has an address must be told its interface.
