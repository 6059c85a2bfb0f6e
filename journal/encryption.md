# One key, and a nonce that names the session

## The problem

Every datagram has to be sealed and opened, over a million a second each way at peak, among thousands of sessions
whose state is already out of the cache when it is needed. No nonce may repeat, even after a restart from an old
disk, and a first read cannot wait for a handshake.

The plan was AES-GCM with a key for each session and direction, derived from both incarnations. GCM's nonce has 96 bits,
too few for a random name and a count, so the uniqueness has to go into the key.

## What the ciphers cost

Nanoseconds to seal one datagram in place, with 44 bytes of associated data, on an AMD EPYC with VAES. *Cold* takes each
key from among 8,192, after 96 MiB of other memory has been touched. Medians of 7 runs of 4,096, from a throwaway program on a machine that
was also compiling.

| | key | 100 B | cold | 1,400 B | cold |
|---|---|---|---|---|---|
| AES-128-GCM, ring 0.17 | 544 B | 151 | 507 | 353 | 745 |
| the same, expanding the key each time | 16 B | 309 | 409 | 543 | 645 |
| AES-128-GCM, aws-lc-rs 1.20 | on the heap | 174 | 651 | 301 | 853 |
| AES-128-GCM, RustCrypto 0.11 | 496 B | 342 | 712 | 1,036 | 1,410 |
| AEGIS-128L, aegis 0.9 | 16 B | 79 | 165 | 204 | 353 |
| AEGIS-128X2 | 16 B | 84 | 160 | 128 | 191 |
| AEGIS-256 | 32 B | 75 | 195 | 234 | 364 |
| AEGIS-256X2 | 32 B | 102 | 209 | 172 | 271 |

A cold GCM key costs more than the encryption does. It is even cheaper to expand the key again than to fetch it.

## Options

- *GCM with a key for each session.* The cold columns. Worse, the key lives with the session, so opening would be done
  under the lane's lock, and a stranger's first contact would cost a key derivation.
- *GCM with a key for each sending lane.* Sealing is hot, but a receiver still has a key for each sender.
- *AEGIS-256 with one key.* Chosen. Its nonce has 256 bits, which holds the sender's whole incarnation and its count. So
  there is no key schedule, no key is ever cold, and the cipher needs nothing of a session. A core opens before it takes a lock and seals
  after it lets go, and the protocol's machines did not change.
- *AEGIS-256X2.* It gains 60 ns on a full datagram and loses 27 on a small one, and needs wide AES instructions for that. Half of all
  datagrams are small requests.

As built, with the header's parsing and a copy on opening (`cargo run --release -p oncue-proto --example seal_cost`):

| bytes | seal, ns | open, ns |
|---|---|---|
| 104 | 108 | 134 |
| 599 | 186 | 230 |
| 1,399 | 310 | 290 |

A datagram does not say which key sealed it. During a rotation some are tried twice, for a few seconds.

## What a design on paper had missed

- **A `Reset` reused a nonce.** It went out as number 0 of the incarnation that the caller had named, which that incarnation had
  already sent. It now draws an incarnation of its own.
- **A first contact could be answered by the wrong server.** Anyone on the path could pass it to another, and the caller would tie its
  session to that one. The called address is now associated data. That costs no bytes, but a host behind a NAT must be told its alias.

## What a second reading found

It asked of each datagram what a recording of it could do. None of these broke the cipher. Each has a test that failed before.

- **Replication was declared a read**, since Raft takes repeats. So it rode in first contacts, and those can be played at any
  time. Raft's messages name the receiver's incarnation, but the sender's standing is believed before that is checked. A greeting
  recorded after `oncue shard trust`, and played to a cluster restored from before it, would have made replicas discard their data.
  That is from reading the code; the test only shows that first contacts no longer carry any. It is a write now. It was never
  hedged, so that costs one round trip for each session.
- **A copy of a first contact could divert a session for good.** Answers went to the address that opened it. A caller repeats
  itself to a server that is down, so a player had only to be first at the restart, and could then leave. Answers now follow the
  newest datagram, as in WireGuard. Checking a new address with a challenge, as QUIC does, would also stop a racer, at the price of new frames.
- **An answer from a server's last life ended a live session**, and its writes with `Timeout`. Any other incarnation was taken for
  a restart. Now only a `Reset` is.
- **The direct path took sources that the kernel drops**, such as 127.0.0.1. It leaves those to the kernel now.

A virtual machine that was resumed twice still repeated nonces. [A later page](restored-images.md) has the cure.

## Broken peers

Every table had a bound, but one peer could fill it: 128 announcements of 1 MiB held all of a lane's memory for a minute. An announcement could
also claim any prefix, and so skip the grants.

A fixed quota for each peer is too small for a lone busy client or too large for a crowd. So a peer may hold as much as is still free, the rule
by which switches share a buffer. Credit needed something else, since it comes back after each lease and a broken peer just takes it again. Counting
expired leases alone would punish every sender that stalls, so probation also asks that they be spread over 10 ms.

With the shares taken out, five of the tests in `broken_peers.rs` fail. With the server's probation taken out, three do.

## A weakness that this uncovered

With the replay window and the smaller first grant, a seed of `loss_duplication_and_reordering_fail_no_call` failed. Over 1,500 seeds the code
from before failed 10 calls too, all with `--grants none`. Progress did not bring a call's timer forward once it had backed off, a request for
missing bytes did not count as progress, and a lost announcement took two probes to repair. With those mended, none of the 1,500 fails.

## The construction in full

The cipher is **AEGIS-256** ([RFC 10032](https://www.rfc-editor.org/rfc/rfc10032.html)) with a 128-bit tag, from libaegis.
The code is `crates/proto/src/wire/seal.rs`, and `header.rs` has the header.

| input | is |
|---|---|
| key | the secret's first key. With credentials, HKDF-SHA-256 of the authority's key and the names of the calling and the called workload |
| nonce | an incarnation (12 bytes) and the half of the salt that follows it (4), the datagram's number (8), its direction (1), the other half (4), whether the header is short (1), and 2 zeros. The incarnation is the sender's in a long header, and the server's in a short one |
| associated data | the header (44 or 28), and then toward a server the IPv6 or mapped address (16) and port (2) that were called, as little-endian integers; toward a caller 18 zeros |
| message | the frames |

**No nonce repeats.** Each end of each session draws a new incarnation, 96 random bits, and numbers its datagrams
from 0. A server's incarnation belongs to one session, so with the direction it names one sender too. The generators are seeded by the kernel at each start, so an old disk or a wrong clock changes nothing. A resend is a new
datagram with a new number. A `Reset` belongs to no session, so it gets an incarnation of its own. Each send also draws a
64-bit *salt*, which keeps copies of one process apart. After 2⁴⁰ sessions under one key, of 2²⁰ datagrams each, the
chance that any two nonces are equal is under 2⁻⁶⁰. If a broken server gives two sessions one incarnation, only the salt keeps their nonces apart.

With credentials, the top 24 bits of the server's incarnation name the pair, and the caller's name its workload. That leaves 72 random bits, so the same chance is under 2⁻⁵⁰ after 2³² sessions of one pair.
A first contact is sent once under each of the caller's keys.

**There is no handshake**, since the key depends on no session. A read's first datagram carries its request. Opening
needs no state, so it comes before any lock or table is touched.

**A call is tied to its destination.** Otherwise a copy could be given to another server, whose answer the caller
would believe. An answer is tied to its caller by that one's incarnation, which only the called server could accept, or by the incarnation that this server drew in return.

Sealing or opening takes 0.1 to 0.3 µs.

## What each replay does

| a recorded datagram is played | and |
|---|---|
| to another server, or another caller | is dropped |
| within its session | is dropped: each end remembers the last 256 numbers, and takes anything older as lost |
| after a restart, or 90 idle seconds, and it named the server's incarnation | draws a `Reset` of 61 bytes, which is no more than itself, and does nothing else |
| likewise, and it was a first contact | opens a session, once. Each read in it runs again and draws at most a prefix, 622 bytes, that the player cannot read. A `Ping` draws a `Pong` |
| to a caller, from another life of the server than its session's | is dropped. Only a `Reset` ends a session, and only a server that has lost that session, or does not speak its version, sends one |

A write is never in a first contact, so it never runs again. The price is a round trip before a session's first
write, and one more for a first read whose response is over a prefix. **So declare as a write any method that changes
something**, even if running it twice in a row is harmless: a read can be played a year later. The store's replication is a write.

Answers go to wherever a session's newest datagram came from. So a copy with a forged source diverts them only until the
caller speaks again, and a NAT may change a caller's port.

## Each guard and its counter

A peer is an IP address. Of each of a lane's tables it may hold only as much as is still free, so one peer gets half
at most, and its calls to one service half of that. Each case has a test in `crates/proto/tests/protocol/broken_peers.rs`.

| what it does | what stops it | counter |
|---|---|---|
| endless new incarnations | its share of 65,536 sessions | `turned_away` |
| endless attempts | its share of 65,536 records, and 16,384 for one service | `turned_away` |
| large requests never finished, or responses never collected | its share of 128 MiB, and for the responses of writes that have run, of 512 MiB more | `turned_away` |
| giving up calls whose handlers go on | the same share, until each handler ends | `turned_away` |
| announcements or replies that no data follows | a grant's lease, and then probation | `leases_expired`, `refused_on_probation` |
| a trickle of request bytes, to keep its grants | a lease is renewed for 8 of its lengths at most | the same |
| data that was never granted | it is dropped. A prefix counts for one packet at most, whatever is claimed | `stray_pieces` |
| pieces that overlap or contradict | they can garble only its own message, and leave 128 gaps at most | `stray_pieces` |
| absurd sizes | anything over 4 MiB and 64 KiB is refused before memory is taken | `oversized` |
| asking for more answers than can be sent | 64 resets for a lane, and 8 refusals without a record for a session | `unanswered` |
| asking a shard to remember its writes for ever | half of the shard's table of clients (`crates/store/tests/broken_client.rs`) | the store's `waiting` |
| sending faster than a lane can take | the socket's buffer, and the lane's mail | `socket_drops`, `mail_dropped` |

A sender goes on **probation** when it has let 16 leases run out, over 10 ms or more, and finished no granted message. A lease counts once for each MiB that it has begun.
It then gets one grant at a time, until it finishes a message or has wasted none for 100 ms. Before that, for 10 ms or so,
it can delay others' large messages or have them refused.

## Telling why a server is silent

A host never answers what it cannot open, so the caller sees timeouts. The receiver counts it, and each core logs the
sender once a minute.

The caller says so too, once, when a call times out at a server that has never answered it: that it has no secret, or which the server should have. Without
a `tracing` subscriber that goes to standard error. `oncue cluster status`, `shard status`, `get`, `set`, `call` and `services` go further, and so can a program, with `Silence::of`. They send the port an empty datagram,
which a machine refuses if nothing listens, and try the same port by TCP, to see that the machine is up. Behind a firewall that drops those refusals, a dead server can look like one with another secret.

A process that was paused through a whole rotation is deaf for up to a quarter of a second, until it reads its file again.
