# A steward believed another cluster's server, and three sound replicas gave up their data

**How it showed.** A drained server was still in the map, and its address went to a server of another cluster with the same secret. The stewards
recorded that server's roster as their own shard's, and all three true replicas set their data aside.

**Who found it.** The review of `98c567c`.

**Cause.** A survey filed whatever answered at an address under the map's name for it. The roll call took any answer for a witness's. And
`MapSource::edit` changed and saved a file before it looked whose map that was.

**Fix.** A report names its cluster, its server and its foundings, and `admin::report` fails unless those are the map's. So the stewards, `can-stop`,
`status`, `trust` and `found` all see silence, and `shard status` says who has the address. The roll call names whom it is meant for, and anyone
else takes nothing from it. A map of another cluster or founding is neither edited nor followed.

**Test.** `a_server_of_another_cluster_name_or_founding_is_silent_and_stops_nothing` and
`the_map_of_another_cluster_or_founding_is_neither_edited_nor_followed`.

**Cost.** A report and a roll call are longer by the cluster's and the server's names, and a report by an epoch for each cache. Not measured.
