# Kubernetes

## The problem

An operator who tried to write manifests met four traps. `config map` refused names that did not resolve, but pods need the map to start. A new pod exited while DNS lacked its name. A renewed certificate needed a restart. SIGHUP killed servers and gateways.

No container engine was at hand, so the manifests could not be run as they are.

## Where the map lives

| option | why not, or why |
|---|---|
| A ConfigMap alone | Founding writes epochs into the map. A job would need the API and the right to change the ConfigMap, and no shard could ever move. |
| One volume that all pods share | Many clusters have no such storage class. |
| An init container that makes the map | Each run draws a new cluster identity, so the pods would disagree. |
| **etcd, with the first map in a ConfigMap** | Chosen. The first map has an `[etcd]` table, so no server follows it until etcd has shown a map at least as late. It has no epoch, so it serves no client either. |

The cost is that a new gateway knows no address while etcd is down.

## A server without an address

`ServerEntry::address` is not optional, the last release must read the map, and no two servers may have one address. So a name that does not resolve gets a place in 0.0.0.0/8, numbered by its position. The stewards already look up the names of silent servers, and needed no change.

Loopback was rejected, because a client listens on the address that faces the first server, and could then reach no other. The documentation range 192.0.2.0/24 is too small for a fleet, and real pod networks use 240.0.0.0/4.

`cluster add` still refuses such a name. There a typing mistake would count as a dead server, and a new pod has its name by then.

## The job

The first idea was `use-etcd` and `found` on a fresh copy of the ConfigMap at every run. If etcd and the servers' volumes are both empty, as after a mistake with storage classes, that founds an empty cluster which answers clients. So the job has a volume, runs `use-etcd` only while that has no map, and keeps the founded map there.

Reading the code for a second run showed three more faults:

- `use-etcd` took the first map's placeholders for addresses edited by hand, and refused the copy once the stewards had located a server. A job killed just after its first `use-etcd` could never finish.
- With etcd and the job's volume both lost, `use-etcd` asked the placeholders for a later map, heard none, and published the first one. It now looks those names up, and the servers' later version stops it.
- `found` waited a minute on an empty etcd and then blamed the servers. It now says at once that etcd has no map.

## Certificates

A gateway polls its three files' inodes and change times each second, and builds a whole new configuration. A resolver for the certificate alone would have left the clients' authority as it was, and kept the cache of sessions that the old one admitted. inotify would have to watch the `..data` link that a kubelet swaps, and not the files.

The etcd client already read its files for each connection. A bad file was therefore harmless until etcd next restarted, and then cut the node off. It now keeps the last files that parsed.

SIGHUP is blocked, and not handled: a handler would interrupt system calls, and would be reset when a server starts again by `exec`.

## The test

`k8s-openapi` ignores unknown fields and fills in missing ones, so parsing alone accepts a misspelt probe. The test writes each object out again and compares.

The manifests were also applied once to `kube-apiserver` and `kube-controller-manager` 1.34.3, which need no container engine. They took every object, and made all ten pods in a namespace that enforces `restricted`. That is not in CI, since the programs are large and are not in Debian.

The containers' commands run under `unshare`, `chroot` and `setpriv`, on the rig's switch. In the first run, on a busy machine of 32 CPUs, founding and a rolling restart of three servers took 17 s, and none of 3,885 increments failed.

The mixed recorder has no pods, and the simulator no DNS, files or signals, so neither covers these changes.
