# What separate machines found

Everything before ran on one machine, with a round trip of tens of microseconds and cores to spare. These were virtual machines of
two cores, joined by tunnels that run on the same cores. A round trip took 1.7 to 2.6 ms, and one in a thousand 5 to 8 ms.
[The older results](older-results.md) have the final figures.

No promise of the store broke in twelve runs, eleven of them with a fault. But four things were wrong that one machine had hidden.

## A core that slept seemed full

With no fault, 5 to 10% of calls were refused. A server was a quarter idle, and 99.5% of the reads that it admitted waited under 4 ms of
the 10 allowed. Yet it told its three services that they had 0.05 to 0.1 cores each, of two.

A core's share for requests was its time awake, less the network's. A polling core is always awake, so its idle time counted. A core
that sleeps is awake almost only to read datagrams, so at *light* load it seemed to have nothing left.

- *Wrong guess: the tunnel really takes the cores.* It takes about a third of them, not nine tenths.
- *A floor under the share.* Not built. It would hide a core that really is taken.
- *Take the network's share of all the time, sleep included.* Chosen. A sleeping and a polling core now give the same figure, and
  under real overload there is no sleep, so nothing changes.

## A late replica was as bad as a dead one

While one server was dead, 2 to 6% of writes kept failing, long after the election. But when it was only cut off from its peers,
and still answered clients, almost none did. That pointed at the clients.

A write whose leader was 12 ms late went on to the next replica in order, which half of the time was the dead one, and spent the rest of its time there.
Reads had the same flaw: one late answer marks a server silent, and among silent ones the choice was random.

- *Fail at once on a server that is silent.* Not built. A client that only writes would never see it return.
- *Longer attempts.* Not built. They slow every real failover.
- *Remember since when.* Chosen. After 50 ms of silence a server is *away*, and comes last. A replica that names it as the leader is
  still believed, so a wrong mark cannot strand a client.

Both changes were measured together, in turn with the build before, on four servers of which one was killed for 8 s:

| three runs each | before | after |
|---|---|---|
| page calls refused, over the whole run | 15.0, 10.7, 14.1% | 2.0, 2.2, 2.4% |
| writes failed, with all well | 0.2, 0.6, 0.4% | 0.0, 0.2, 0.2% |
| writes failed, with one dead | 8.7, 8.1, 5.4% | 1.5, 0.8, 0.2% |
| reads failed, with one dead | 1.6, 1.7, 1.4% | 1.0, 0.6, 0.2% |

The machines are noisy. In an earlier round, half of whose runs were spoilt (see below), the one whole run before refused 1.4%, and the two after 4.1 and 5.5%.
Writes with one dead failed at 13.9% before, and at 7.4 and 4.4% after.

## A read could take twice its time

After a power cut the slowest outcome took 90 ms, with a timeout of 45. A read that a replica sends elsewhere makes a second call, and
through `Session::reader` that got a new timeout, since such a read remembers nothing. With the default of 20 ms it stayed
under the promised 50, so no test had seen it. The deadline now travels in the request and comes back with the redirection. That costs
8 bytes, and the same fault now gives 46 ms. Having the server say how much time was left would cost none, but a late reply would make it wrong.

## Callers judged servers by their own limit

With the default wait of 1 ms, a fifth of reads were deflected at 10 pages a second, each at the price of a round trip, and up to 5% of calls were refused. On such
machines an operator sets 10 ms. But callers compare reported starts with their *own* limit to decide when to shed, and the
gateway had no flag for it. Now every host has. Reporting the start as a share of the server's limit would need no agreement, and is the better
design; it changes the wire, and is not done.

## What is still wrong

Goodput at 64 servers is 89.6% of that at 4 under the heavier load. The servers refuse almost nothing, and the answers come late. I suspect the builder's
tunnel, and did not prove it. [A later run](sixty-four-machines.md) measured it.

Patience is capped at an eighth of the time left, or at four times the quickest response. Here a page's own burst delays its last
answers by more. So callers spend all of their 5% of hedges, and ask again for about as many responses that were only late. The budget
bounds the waste, and a network like this is not what oncue is for.

## Two mistakes of mine

One round of the comparison ended with `oncue verify` naming lost writes. My script emptied each server as soon as *it* had stopped, while others were still draining.
A survivor saw two empty disks and stopped its shard, as it should. That held `verify` up until the script emptied the whole cluster under it for the next run,
and it said so. The runbook now says to stop every server before emptying any.

Another script started each server before the last process had quite released its port, and did not wait for `/ready`. Two starts failed, so
shards stopped for 16 s, and lost nothing. systemd waits for the whole process; a script must too.

## The operator's tools

- **The configuration file is the flags.** A second schema would drift, and a test holds the example to every key.
- **`/healthz` is not `/ready`.** Every restart makes a replica suspect, so a liveness probe that fails while a shard waits would turn one fault into an outage.
- **`dedicated` polled on every CPU**, which left the disk's threads to take turns with pollers, while every benchmark gave them spare ones. It now leaves one in eight. That ratio is a guess.
- **`doctor` looked at the wrong interface**, that of the default route, and advised an MTU that calls never met. `--config` now takes it from the server's address.
- **`top` lost the state column at 80 columns**, so a dead server was a blank row. It now has a mark, and the title has the state.
