# A credential for each workload

**The problem.** One secret made every host equal. With the secret that every leaf needs, `flush_all` emptied the store, and no handler could tell who had called it.

A cure has to keep what [the one key](encryption.md) bought. A read's first datagram carries its request. A datagram is opened with no session, outside any lock. And a caller knows only an address, not who runs there.

## Which keys

Only the last was built.

| option | why not |
|---|---|
| Certificates, and a handshake for each session, as in TLS or Noise | A round trip before the first read, and public-key work on a polling core for each lane of each caller, all at once after a restart. Keys would live in sessions. |
| The shared secret for sealing, and a signed name at first contact | A session's incarnation is in clear. Any workload that sees one datagram could send the next under that name. |
| A server holds one key, and derives each caller's from its name | The name must be in every datagram, a stranger can make a server derive, and nobody can be revoked. |
| **A key for each pair of a calling and a called workload, listed in both credentials** | A new caller changes its servers' files. But so does the list of what it may do, and removing it revokes it. |

Each key is HKDF-SHA-256 of an authority's secret and both names, from `ring`. No host has that secret, or derives anything. Issuing keeps no state, so a rotation is the usual three steps of that secret, each followed by issuing again.

## How a datagram names its key

Directions 3 and 4 [had been kept](lean-wire.md#what-is-kept-for-later) for a longer header. That would have touched the packer, the search for a path's MTU and the direct path's filter, and cost bytes on every call. Trying each key costs a stranger's datagram as many decryptions.

**The top 24 bits of an incarnation name the key instead.** A caller's has a hash of its workload's name, and a server's has that, exclusive-or a hash of its own. Both headers have the server's incarnation, so nothing grows.
It also ties a session to one key with no further check in the protocol: sessions are found by incarnation, and a datagram with that incarnation opens under that key alone. The hashes need no strength, since the issuer refuses names that collide.

The price is 72 random bits in place of 96. With the salt, 2³² sessions of one pair, of 2²⁰ datagrams each, repeat a nonce with a chance of about 2⁻⁵³.

## Not knowing who is at an address

| option | |
|---|---|
| Names and the map say which workload each host is | Every source of addresses would need it, DNS and bare addresses included. |
| The server says, in answer to a first contact | That is a handshake, and a reply to a stranger. |
| **A first contact is sent once for each workload that the caller may call** | Only one copy opens, and its answer settles the key. A caller has few such workloads, and at most 64. |

## What the first design had missed

- **A first contact has no server's incarnation,** so the sealing writes the pair's mark in its place and the opening takes it out, as with the salt.
- **A first contact finds its session by the caller's incarnation.** Unless that one's mark is checked against the key, a workload could join another's session.
- **An address can pass to another workload.** That one cannot open the old session's datagrams, so it sends no `Reset`, and looked dead for as long as it was called. A session that has been silent for two seconds now starts again.
- **Notes have no handler,** and carry the store's replication. They are taken only from those who may administer `store`.
- **A request to a cache names its shard by an id,** which a server looked up among all its caches. Rights to one would have been rights to all.
- **The store's `stage` is declared a read,** but is half of a write. So a method can ask for more than its kind.

Access is checked where a handler is called, which is the same code for linked and attached services, and knows how the method is declared. A caller with any access could so [fill a queue](bugs/denied-calls-fill-a-queue.md), and it is now also checked at the announcement.

## The review

A model that had not written the design then read it, with the sealing, the sessions on both sides and the policy. It found no way for a caller to take another's name, and nothing wrong in how keys are derived. It sent no forged datagrams. These were mended:

| finding | change |
|---|---|
| Any workload that a caller may call could read a first contact that was meant for another, and answer it. It needed to see the traffic, or to have the service's name point at it. | A credential lists each callee's services. Sessions are kept apart by the set of workloads that may serve their calls, and no other is sent or believed anything. |
| Such a workload could reset any session whose incarnation it saw, and set its route's version. | A session that has been answered hears only that pair's key. |
| A cache that shares another's service had that one's rights, and `stage` looked at no cache. | A cache's handlers check the rights for the cache of the shard that is named. |
| A writer could flush. | The engine refuses a flush without `admin`. A method of its own would have lost the order between a flush and the writes around it. |
| A backup needed `admin` on `store`, which can destroy the cluster. | It needs `read` there and on the cache. |

One session that checked each call's service was weighed first. A call to a service that the address does not have would then have kept the session from ever being answered.

The cost was not timed. With a shared secret it is a branch for each datagram, attempt and handler. With a credential it is a lookup in a small table for each.
