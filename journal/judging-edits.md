# One judge for every change of the servers

## The problem

Thirteen cases on real processes stopped shards, or weakened a cluster unannounced, by ordinary commands beside one fault. Each command had its own guard, and each guard had its own idea of health. See [a second heir](bugs/a-second-heir-stops-every-shard.md), [a replacement by nobody](bugs/a-recorder-is-replaced-by-nobody.md), [a full disk](bugs/a-server-that-answers-passes-for-sound.md), [a rack](bugs/one-rack-has-every-recorder.md) and [repair](bugs/repair-takes-four-servers-down-to-three.md#a-second-way-in).

## The design

`steward/outlook.rs` works out, for each durable shard, how many recorders would give it a warrant beyond those that must. It takes a map and a survey, and has no I/O. An edit *stops* a shard if that has two sound replicas, and the number falls and ends below zero. It *exposes* one that has three. Commands refuse the first and announce the second. Stewards put off both, except that a repair or a move may expose. The status fails wherever the number is below zero. `can-stop` shares the test of a replica, and goes on asking for real warrants, which is stricter.

An edit that leaves the recorders and their quorum as they are is passed without a look at any shard, so a large fleet's steps stay cheap.

A recorder that has not caught up, but hears enough servers to do so, counts when a shard would *stop*: the pair's last lease outlasts a round. It does not count when a steward asks whether a shard is *exposed*, since the steward can wait for the real thing.

## Choices

| question | chosen | other options |
|---|---|---|
| Where a waiting heir and the panel's stamp are kept | In `addenda`, which a file has in comments | The design had two optional fields in format 13. But 0.2.0 refuses an unknown field in a file, `last.toml` included, so no server could have gone back. A later format would leave a cluster without these rules until it is raised. |
| What a recorder reports | Only troubles that have lasted 4 or 12 s | Whether it would give a warrant now is false for a second or two after every start, and the status would flicker. |
| What a recorder that is `filling` must report | That it has saved a recent answer of each sound replica | At first it only had to report no trouble. An heir whose firewall let just the old server through took over within its first 4 s, and a pair lost its lease. |
| Who finishes a change where each server has its own copy of the map | A repeat of the command, which takes the steward's step | At first the command made a recorder count at once, there and when no steward answered. A power cut before it had run then stopped every shard. |
| What a command does beside a steward of 0.2.0 | All at once, as before, but judged | That steward would forget the heir, and try to fill the recorder. |
| When an heir that records is fit | Once it has saved a record of every shard | At first, once it had caught up. A model that wrote none of the code slowed its disk and cut the power, and every shard stopped. |
| Whether `add --recorder` waits | Only if the recorder answers | Scripts start the recorder after the command, and would hang. |
| Whether an heir is filled while it waits | No | It would take other servers' replicas first, and then the old one's too. |

## The search

`no_edit_stops_a_shard_or_weakens_the_cluster_unannounced` gives random commands to 3 to 20 servers, which die, return, fill their disks and stop saving records. It runs the real commands and the real steward, and works out by itself which shards serve. It checks that no edit stops one, that no steward lowers the count or weakens the rule, that a status which passes survives any one loss, and that all settles once the servers are mended.

It found four faults in the first versions of this design:

- **Two servers with one heir left three, unannounced** (seed 302). The command had counted on a third newcomer that never started. Now no steward weakens the rule at all. It waits, and the status asks for the command again.
- **A first replica makes a server a steward, and so a recorder in another's place** (seeds 4902 and 8767). Starting a move had seemed to be no change of the recorders. Now a step's moves are judged together.
- **To take out a replaced server has its heir filled,** which then comes last among the recorders (seed 32591). That is judged too.
- **A replacement that would end the rule waited for ever** if its heir had replicas and did not count yet (seed 30077). A repeat of the command now makes it.

Seed 13640 was the search's own mistake. It counted as serving a shard whose recorder was only about to catch up, which a new server that is silent then holds up. That is so of any `add`.

## What is left

- All of a step's new moves wait if one of them would stop a shard. That lasts until another recorder of that shard is sound.
- A move that is recorded can change the stewards too, and is not judged, since the shard has already made it.
- A survey is of one moment, and servers read a map at different times.
- 0.2.0 drops the `addenda` when it changes the map, which leaves a waiting replacement as a plain `add`. Its stewards move nothing while a recorder is `filling`, so that must be started or removed before a cluster goes back.
