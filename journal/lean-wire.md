# Lean headers

**The problem.** A call of `peak` took 330 bytes of our own headers, and at 3,000 pages a second those put a server's incoming link at 99%. A lone small call took 126 bytes out and 96 back.
Each datagram had a header of 44 bytes and a tag of 16, every attempt number had eight bytes, and the 75th call to a server repeated all that the first had said. The aim was 32 bytes each way.

## The header

A datagram must be opened with no state, so that a stranger costs no lock, and so that a server which has restarted can answer with a `Reset`. So all of the nonce must be in clear.

| option | header and tag | |
|---|---|---|
| as it was: both incarnations, a number of 8 bytes, a salt of 8 | 60 | kept for first contact, since version 10 must still be told from a wrong secret |
| **the server's incarnation alone, a number of 4 bytes, the salt** | **44** | chosen |
| an identifier of 64 bits | 40 | the chance of a repeated nonce goes from 2⁻⁶¹ to 2⁻²⁹, on the terms that the documents state |
| no salt | 36 | two copies of one memory image would repeat nonces |
| a slot number, with the nonce kept in the session | about 32 | opening needs a table that all cores share, and a restarted server cannot authenticate what it should reset |

Only the chosen one was built. **So 32 bytes cannot be had with these promises:** the tag, the salt and one incarnation are 36.

- **One name for both directions.** The first plan named each datagram's receiver. But then a `Reset` has nobody to be addressed to, since a short datagram would not say who sent it. With the server's incarnation both ways, the `Reset` names that.
- **The number does not wrap.** QUIC's truncation would let a recording from 2³² datagrams earlier pass as new, because our nonce is made from the header alone. A session that gets that far goes back to the long header.
- **A short ping was smaller than the `Reset` that it can draw,** which would have made a server an amplifier. Callers pad to 61 bytes.
- **A caller's nonces now rest on its server's draw.** A later search found a forged server that named one incarnation to two sessions in turn, so that only the 64 bits of salt differed. That takes the key, and the salt is there for the same case after a restored image.
  A lane now [remembers the incarnations that it has used](bugs/a-repeated-incarnation-repeats-a-callers-nonces.md). The input is `server_repeats_an_incarnation`.
- **Finding the session without a hash** would take 16 bits of the incarnation, or two more bytes. A lane has a few hundred sessions, and their table stays in the cache, so it was not built.

## The frames

Numbers are varints. Attempts are sent whole, and not as differences from a floor, so no stale frame can name the wrong one. `Announce` and `Reply` carry their first bytes, and leave out what the last one in the datagram said.

A frame for a batch's terms, with a frame for each call after it, takes the same bytes. We chose the flags because neither end then needs to know where a batch begins: single calls, and calls of different pages, share whatever they have in common.
Numbers for methods would save a lone call six bytes more, but need a table for each session that survives loss.

| our bytes for a small call, both ways (`examples/call_cost.rs`) | before, by the frames' sizes | now |
|---|---|---|
| alone | 222 | 129 |
| in a batch of 2 | 158 | 67 |
| of 8 | 109 | 21 |
| of 64 | about 100 | 18 |

A further datagram of a long message takes 52 bytes, where it took 75. On 300 simulated servers at `peak`, links went from 66.7% in and 62.6% out to 62.7% and 59.8%. That run had the first version of [batches](batches.md) too, which saved an eighth of the sends.
The change was not timed by itself, and is not expected to save CPU.

## What is kept for later

A page's class needs no field, since it is a band of the priority. Cancellation has its frame. A credential for each workload needs a key's name in clear, so directions 3 and 4 are kept for a header that has one:
servers can learn to open it before any caller sends it, with no stop. Three bits of the flags are ignored. A hot answer is marked in the cache's own response, so the transport has no bit for that.

## Agreeing on a version

A host speaks a range of versions, and each session uses one. Agreeing on it takes no round trip of its own.

1. A caller's first contact is in the version that the server last chose, or else in the caller's oldest. `MaxVersion` offers a newer one.
2. The server answers in the newest that both speak, and the caller takes that from the header of its first answer.
3. A server answers an authentic datagram of a version that it does not speak with a `Reset`, in the nearest version that it does.
   A caller that speaks that one starts again in it, as after any restart. Otherwise both [report it](../docs/security.md#when-hosts-do-not-hear-each-other), and the server counts as silent.

So three things are the same in every version: both headers, their sealing, and `Reset`. A frame or a field that a receiver may ignore needs no new version.
Anything else does, such as a new status, reason or part of a trailer. A release that adds a version keeps the one before it.

A server of version 10 never answers another version. So once a second, a caller that is waiting for a server which has never answered sends it a datagram
of version 10 with no frames. Only such a server answers that, with a `Reset`.
