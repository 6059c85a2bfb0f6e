# In a pod, commands reach no server while etcd is down

**This is open.**

**How it shows.** All servers served, and every name resolved. But `cluster status` said that a server's name had no address, and did not mention etcd. `shard status` and `cluster can-stop` found every server silent. An empty etcd had the same effect on the status.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** The map in the ConfigMap keeps its placeholder addresses, and a command looks names up only if the map is a file with no etcd. The message tells of a look-up that was never made. By the code, `backup` and `cache keys` use the same addresses.

**What is left to try.** Look the names up if etcd confirms no map, as `use-etcd` does, and print etcd's error first. That has not been tried.

**Test.** `a_command_in_a_pod_reaches_the_servers_while_etcd_is_down` is expected to fail.
