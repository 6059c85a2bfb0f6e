# Telling a new cluster from one whose disks are not mounted

**Problem.** `oncue cluster found` asks for `--force` if any map, the operator's or a server's, names an epoch. But the documented install copied the map to
the servers before the founding, and never again. With their volumes unmounted and an installed copy as the operator's map, nothing named an epoch. A plain
`found`, which the servers' own status suggests, then began the cluster again. Our test had missed it, since its servers shared the founded file.

**Options.** These were weighed by reasoning, not measured.

| | against it |
|---|---|
| only document a second copy of the map | A cluster works without that step, so it would be left out, and nobody would know until the bad day. |
| the server writes the epoch in its own map | The shipped unit cannot write to `/etc`, and whatever manages that file would undo it. |
| a record beside the proof, in memory | Volumes go missing at a reboot, which takes the record too. |
| `found` waits for the servers to have the changed map | A cluster that an old map is put back on would go on saving writes. |
| **a server answers no client until its map names an epoch** | The install has one more step. |

We chose the last. Only a leader with the founded map takes a write, and `found` hears from every replica. So once a write is saved, any later `found` meets a map that names
an epoch. The replicas elect and replicate meanwhile, and each is ready as soon as it has the file. A shared file or etcd needs no step. An imported shard is
exempt; its epoch has the nonce 0, which an operator's now never has. `found` has since come to [change the map last](bugs/half-finished-founding-needs-force.md).

**A founding that could not succeed.** `found` writes the epochs in the map, and only then tells the servers. It knew their replicas by cache and number, which are the
same in every cluster. So servers with another map passed for empty replicas, declined their epochs, and left a map that needed `--force` before it had held a key.
We could have taken the epochs out again, but after a timeout nobody knows whether a server has begun one. Instead a replica's status has its shard's id, and one with another
id counts as silent, for `shard trust` too.

**Still open.** If the first server loses its disk half way, the error says to add `--force`.
