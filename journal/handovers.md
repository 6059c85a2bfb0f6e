# Who must be waited for

## The problem

Every wait for a recorder went by "is it active?". Repair's timer ends that, and an `add` can give a shard other recorders. Yet a leader takes its leases by its own copy of the map, so a former recorder may be the only server to know of some writes, or may still be giving leases. Six cases on real processes lost saved writes that way: [a witness is given up](bugs/a-timer-gives-up-a-witness.md).

## The rule

Only an operator *releases* a server, by draining, replacing or removing it.

1. `trust` and `found --force` wait for every server that is not released.
2. A recovery election needs a present recorder with a *handover* of the shard, or else the own answer of every server that is not released.
3. Beside an inactive replica, a recorder that starts does not take the shard's other two for everybody.

A model that wrote none of the code designed it, and searched the second part on a small model of one shard, four outsiders and three maps.

| option | why not |
|---|---|
| Wait for every server, always. | One machine that died last month would stop every shard after a power cut. |
| Keep a list of former recorders in the map, until a controller strikes them off. | One stopped shard pins a dead recorder for all. And nobody can tell when a silent server last gave a lease, so `trust` could not use the list. |
| A handover on any one report, or on two. | The successor may hear only the stale third, or all but the leader. |
| All three reports, whatever their maps. | The leader reports, and then writes on the former recorder's lease. |
| A panel of names alone. | A recorder that returns is believed for the time in which it was none. So the panel has a random stamp. |

A server gives its word on the panel only once its folder has that map too, since it would otherwise restart into the old leases. A recorder that has become a member shows no record, so it shows no handover either.

## New and emptied recorders

[A recorder with an empty folder](bugs/a-new-recorder-stops-a-shard-after-a-power-cut.md) has its own page, with the options and the case that no rule can mend.

## The search

The combined search had no roll call, repair, edits or upgrade. `any_mix_in_a_changing_fleet` adds them round the same shard, faults and clients. It runs the product's `Roll`, `Records`, `Handovers`, `Vouching`, the controller's step, the operator's orders and `trust`'s choice. The threads and calls between those are played, as are the shards of a second cache. It does not play write-offs, etcd or older releases.

Each seed ends in one of three ways: old disks come back, a cut-off pair is overruled, or the power fails with every disk sound. Each part of the fix was then taken out by itself:

| without | seeds of 200 that fail |
|---|---|
| the wait of a recovery election | 19 |
| the wait of `trust` | 11 |
| the rule for a recorder that starts | 4 |
| the rule for new recorders | 2, which stop a sound shard |
| any handover | 14, which stop a sound shard |
| the need for all three reports | 1 |
| the server's own answer, in place of a controller's word | **0** |
| the replicas' word on the panel | **0** |
| the stamp | **0** |

Unit tests have the last three. The first version found nothing without the second and third rows either. Repair's brake held while the pair was silent, so no recorder was ever given up. Stand-ins release the brake, as they had on real processes.

With the whole fix, 2 seeds of 2,000 failed, on [a new bug](bugs/a-replacement-releases-the-only-witness.md). Once that was mended, 3,000 new seeds were clean.

## What it costs

- `trust` and `found --force` need a drain of each `gone` server that is silent.
- A shard has no handover for 1 to 8 s after its recorders change, while a replica stays down from before that, before format 13, among three servers, and while a replica or all its recorders run 0.2.0. A recovery election then waits for every absent server. The 8 s, and 25 s for calling 1,000 servers, are worked out from the constants and were not measured.
- Among four servers, a recorder that reboots beside a `gone` replica gives no lease until that one is drained.
- An answer to a recorder has up to 12 bytes more. Serving shards and writes pay nothing.

## What is left

- **A map that is set back** on every server that answers, or that is then edited. [Any other now shows](bugs/a-set-back-map-fits-an-old-handover.md).
- **A recorder that reboots on an old disk.** [One that only restarts now notices](bugs/a-recorders-old-disk-vouches-for-old-disks.md). That includes a newcomer that goes back together with a stayer. Not to count a newcomer's record would stop [the sound shards that it was made to count for](bugs/a-newcomer-leaves-itself-out-of-the-recorders.md).
- A record still lags, also over the last 3 s of a former recorder's lease.
