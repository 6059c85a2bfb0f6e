# Warrants

From four upgraded servers, [a quorum of recorders](recorder-quorum.md) has replaced these rules.

## The problem

An operator trusts a shard's third replica while the other two are frozen or cut off. If those then reach nobody, they acknowledge writes that are lost: [30 of 30](bugs/a-pair-that-reaches-nobody-serves-on.md) on real processes.
To the pair, that looks like the death of everybody else. So any fix stops some sound pair, and the question is how many faults that should take.

## Options

| option | a sound shard stops for | verdict |
|---|---|---|
| A lease in etcd. | One dead server and an outage of etcd. | No. Elections are promised while etcd is down. |
| A lease from a majority of the recorders. | Two dead servers of four or five. | No. With a map file, `trust` also has no lasting way to tell a recorder. |
| The pair notes in etcd that it runs alone, and `trust` declines. | Nothing. | No. `trust` could never get past two servers that died in that state. |
| A lease only if etcd and the third fall silent together. | Little. | No. Before a `trust`, the third has often been dead for long. |
| A lease from any one of the third, etcd and the recorders. | The loss of all of them. | Chosen, with etcd and four servers. |
| The same, but only once after a long pause. | The same, and a pause of 3 s. | Chosen where there is only etcd, or only recorders. |

Only the last two were built. The others were weighed by argument. With etcd and four real servers, a frozen pair that was overruled said `STORED` 16 times before, and never since, in one run of each.

## Why any one is enough

`trust` already needed an answer from every active server outside the shard, and writes its epoch to etcd first. Now it also has the replicas that it reaches await the epoch, and waits until each recorder names it and [has saved it](bugs/a-recorder-forgets-an-unsaved-epoch.md). From then on every answer stops the pair.
A warrant counts from when its question was sent, so none outlasts that moment by over 3 s. A leader notices within 40 ms, and followers read for 900 ms more. With 6% for the clocks, `trust` waits 4.2 s.

A recorder that has rebooted, and has since heard neither etcd nor all servers, may have an old map. It says so, and gives no warrant. Nor does [one of the last release](bugs/an-old-recorder-gives-warrants.md), or [an etcd that the pair may have refilled](one-home.md).

## While nothing is wrong

A leader's followers answer it anyway, so nobody outside is asked. But two followers said nothing to each other, so one that was handed the lead would have had to wait for the other's vote. They now greet each other every 0.8 s, beside 25 heartbeats a second.
Outsiders are asked once a warrant is 1.2 s old. A server looks every 80 ms whether to ask the recorders, and every 200 ms for etcd. The CPU time of all this was not measured.

## What it costs

- With etcd and four or more servers, a pair that hears no third, no etcd and no recorder stops after 3 s. One split of the network can do that, so the side with two replicas no longer always goes on.
- With only etcd, or only recorders, the same happens after a pause of 3 s.
- A recorder that reboots has no proof of its disk, so beside a dead server it gives no warrant until etcd is back. At first [a restart could do that too](bugs/a-restarted-recorder-gives-no-warrant.md).
- With etcd and four servers, each `trust` takes 4.2 s more, and so does a `found --force`. Smaller clusters wait only beside a stand-in. When they always did, trusting 30 shards in turn took over two minutes. When they never did, a test showed a pair that thawed too soon to need a warrant. It fails if a recorder cannot read etcd, or save the map.

## What it leaves

[The bug's page](bugs/a-pair-that-reaches-nobody-serves-on.md) lists that. The models have no clocks, so only the simulation and real processes check this rule.
