# An operator sets a service's shard count

**The problem.** In `0d5881fc` a named service's hosts chose its shard count from what etcd listed. etcd can lose keys, go back in time, and list dead hosts, so the choice grew trials, dates, roll calls and two more keys. Seven known issues were left, in which callers missed saved keys or failed for 20 to 45 s. Each was a wrong guess at what the operator meant, and [each patch](names.md#the-rules-of-a-division) had bred the next.

**The design.** The operator says it: a count, and a generation that orders it. The command writes that as the *next* count, every listed host stops answering and acknowledges, and a second write puts the count in use. Settings are ordered, everybody keeps the highest, and hosts write it back. No clock is read.

## Options

| question | option | |
|---|---|---|
| How many writes? | One | A prototype did that. etcd lost the key before any host had read it, and two callers used 4 and 2 shards, in 3 runs of 3. |
| | **Two, with acknowledgements between** | Every listed host knows of the count before any caller uses it. |
| Where does the generation come from? | etcd, or a clock | An emptied etcd would start again at 1, and clocks were one of the seven issues. |
| | **The operator** | It costs a number in the deployment's files. It also makes the command safe to repeat. |
| Which key? | A new one, and `shards` kept as a copy for old callers | Not built. Old hosts could change the copy alone, and callers of the two releases would disagree. After a downgrade, an old-style change and a second upgrade, the new key would be stale. |
| | **`shards` itself** | A generation is written as 3,000,000,000 plus itself, in the field where `0d5881fc` has a Unix time. So it outranks any date until 2065, old programs follow it, and nothing is migrated. The price is that old hosts can still change the count by their own rule. |
| A listed host is dead | Wait for its lease after the first write, as the prototype did | The live hosts would decline every call for up to 20 s. |
| | **Write the key unchanged first, and wait for each host to write its own** | That wait costs no call. It decides nothing, so it is no part of the argument for safety. |
| The command is interrupted between its writes | Wait for the operator | Every call would fail until then. |
| | Every host lists all keys after it acknowledges | Not built. 1,000 hosts would read a million keys while calls wait. |
| | **A host does so at its next renewal, if the change is still open** | Only an interrupted or slow change pays for it. |
| One shard | Its host writes a key | A newcomer at an emptied etcd would make a claim, which old hosts might honour. |
| | **No key means one shard** | It is simply the lowest setting, so going from one shard and back needs no code. |
| A declined call | Hold calls at the caller once it hears of the change | It misses the calls that hosts decline before the caller has heard. |
| | Keep a copy of every request | Every call would pay for ever. |
| | **Keep a copy only while hosts of another count are listed** | Those are always listed before a change. A declined call polls the caller's view on the host's timers, and is sent to its key's new shard. |
| A handler is still running when its host acknowledges | Acknowledge once it has ended | Not built. A call may run for a minute, and every other call of the service would be declined for that long. With a shorter bound, nothing more could be promised than without the wait. |
| | **Promise only which calls are admitted** | A 3 s write was answered under the old count 2.8 s after the command had returned, and the documents had denied that. An old host's data is final once it has drained. |

A call by shard number cannot be sent on, since the number then stands for other keys.

## What went wrong on the way

- **A host kept answering through a change to its own count,** so that a new generation with the same count would cost no pause. The search broke that at seed 116: the host had missed a change in between, which etcd had lost, and it answered callers from before that. Now every change pauses every host, and the rule is a function of the record alone.
- **The command returned as soon as its second write was made.** A test then cut the only host off and emptied etcd, where an old release's host made the key anew. The host came back knowing only that a change had begun, and waited for ever for a host that cannot acknowledge. The command now waits until hosts have heard of the switch. The first guess was that a host had listed itself without the record. That was wrong, but possible, so a host's write is now conditional on the record.
- **The command trusted the list of hosts whenever etcd had a count.** The first host back at an emptied etcd writes the count, so [a switch could leave out the others](bugs/a-switch-leaves-out-returning-hosts.md). Every change now takes 4 s more, in which calls go on. The figures below are from before that.

## The search

`no_two_callers_are_answered_under_different_shard_counts` runs 10,000 seeds of 600 steps on the shipped rules: five hosts, four callers, and commands that are interrupted, rival each other and reuse generations. etcd is emptied, restored, and drops the record or a lease. Writes land late and in any order. The order of a host's reads and writes is modelled, and is not the shipped code. At the end, hosts must finish any change by themselves.

It fails if the switch does not wait for acknowledgements, if a host of the next count answers old callers before the switch, or if hosts forget a setting that etcd has lost.

## What a switch costs

Six host processes, one etcd, and a caller of each release making one call at a time with a deadline of 300 ms. The count went between 2 and 4 shards twenty times, in one run of unoptimised programs, on 32 cores at a load of about 50.

| caller | calls | failed | its 20 slowest |
|---|---|---|---|
| `0d5881fc`, which does not wait | 50,760 | 29 | 15 to 52 ms |
| this one | 52,040 | 0 | 10 to 49 ms |

The command took 54 to 125 ms. With the default deadline of 20 ms, the calls at the start of most of these pauses would have been declined. An orderly change under `0d5881fc` failed none, but let both counts be answered for up to 3 s. A large fleet was not measured.

## Killed commands

Thirty times, two rival commands for 1, 2 or 4 shards were started on real processes, and killed 10 to 60 ms later. Eight left a change open, and the hosts ended each within 4 s. Every time, one caller then read all 40 keys as the other had just written them. Beside a frozen host the command named that host, and finished after 20 s.

## Upgrading

Real programs of both releases ran a service of two shards, one of two shards that was still on trial, and one of one shard. Hosts were replaced one at a time: up, down, up, and after a change to four shards down and up again. etcd was emptied under each release. After each step a running and a new caller of each release read 40 keys. All had the same count, and no read failed.

## What is left

Another model checked both arguments.

- **An old host that cannot hear etcd answers a caller that cannot either.** To both, a switch looks like an outage of etcd. Calls must go on in that, and a change must end without a host whose lease has lapsed, so no rule avoids it.
- **A host of one shard at an emptied etcd** hears just what the first host of a new service of one shard does, and so does a new caller. That service must work with no command. This is a proof only while every host that knows the count is away from etcd.
  For the 3 s in which sound hosts return it is a trade-off: such a host could wait 4 s, as the command does, and every new service of one shard would start that much later. It [now does](bugs/an-emptied-etcd-passes-for-a-new-one.md).
