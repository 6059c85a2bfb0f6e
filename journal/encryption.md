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
