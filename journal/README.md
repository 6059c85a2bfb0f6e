# The journal

One page for each decision: the problem, the options with their numbers, and what failed. A page's figures are of the
day on which it was written. [`docs/`](../docs) says how things are now.

## Calls

- [ranking](ranking.md): who is granted first. This is the project's idea, so start here.
- [one-home-for-admission](one-home-for-admission.md): eight rules became one function, and digests of every datagram showed that nothing changed.
- [control-loop](control-loop.md): calls that wait at their sender. It and the next replace much of what the later pages describe.
- [one-controller](one-controller.md): cutoffs from measured capacity, in place of holds, limits and growth.
- [levels](levels.md): why that controller let calls wait on real cores, and its level for each class of pages.
- [onset](onset.md): when an overload begins, and each rule of deferral taken out alone.
- [collapse](collapse.md): cutoffs and credit, so that more load never buys less.
- [bursts](bursts.md): random bursts on idle hosts, held against an ideal scheduler.
- [prefix](prefix.md): how much may be sent unasked.
- [overload](overload.md): why the first version collapsed, and stayed so.
- [outgoing-link](outgoing-link.md): a hot key fills the link, and what bounds `peak`.
- [storms](storms.md): a stall of 2 ms that cost 10, and when not to answer.
- [spells](spells.md): why a server at 75% stayed behind after a short stall.
- [stalls-and-costs](stalls-and-costs.md): when a stall makes a method look slow.
- [shedding](shedding.md): losing whole pages instead of a part of each.
- [herding](herding.md): choosing a replica on stale news.
- [slow-calls](slow-calls.md): calls of milliseconds wait at several replicas, and in order.
- [loss-and-patience](loss-and-patience.md): when to probe and hedge.
- [at-most-once](at-most-once.md): running a write once, with bounded memory.
- [encryption](encryption.md): one key, no handshake, and no repeated nonce.
- [identity](identity.md): a key for each pair of workloads, with no handshake and no longer header.
- [restored-images](restored-images.md): a virtual machine that goes back in time.
- [page-latency](page-latency.md): what a burst of pages costs, and the waves that pages were once sent in.
- [awake-callers](awake-callers.md): starting a page without waking a CPU.
- [cheap-pages](cheap-pages.md): one page's timeline, and overlapping its cache misses.
- [whole-pages](whole-pages.md): all of a builder's cores for a burst of pages, and what still makes calls late.
- [crowded-pages](crowded-pages.md): a trace of the late calls, the builder's profile, and fewer sends when pages coincide.
- [cells](cells.md): which copy a caller reads, and why a wider ring lost.
- [slow-servers](slow-servers.md): steering round a server that is slow and reports no load, copies that were shunned, and one copy of a shard among small cells.
- [a-page-in-parts](a-page-in-parts.md): the stages of the simulated 1,000, writes that leave before their page's reads, and pacing further ahead of the port.
- [simulated-writes](simulated-writes.md): a simulated write's stages, and the roofline of a builder with three copies.
- [pages](pages.md): the page as one object, its choice of replicas and lanes, and where its time goes.

## A host

- [cores-and-lanes](cores-and-lanes.md): carrying on when a core stalls.
- [brief-reads](brief-reads.md): running a read on the core that read it, with no record.
- [batches](batches.md): one record for the calls that leave together, and for those that wait together.
- [lean-wire](lean-wire.md): shorter headers, and why they are not shorter still.
- [runs](runs.md): a page of many calls to a few leaves, against gRPC that is batched by hand.
- [batched-handlers](batched-handlers.md): a page's many calls to one server as one request, which its cores share.
- [single-calls](single-calls.md): calls that start together as one page, and pages of large messages.
- [server-cost](server-cost.md): where a server's time goes once reads are brief, and how far that is from bare UDP.
- [full-cores](full-cores.md): why `hot-cpu` misses, and moving lanes less when no core is idle.
- [stalled-lanes](stalled-lanes.md): calls that go round a lock which a stalled core holds.
- [datapath](datapath.md): sockets, io_uring, AF_XDP and the direct path.
- [path-mtu](path-mtu.md): paths that carry less than the configured MTU.
- [isolation](isolation.md): what it costs for a service to be its own process.
- [cancellation](cancellation.md): stopping a handler whose caller has gone, at no cost to the others.
- [tracing](tracing.md): a caller's own figures, and spans that only sampled pages pay for.
- [monitoring](monitoring.md): a dashboard and alerts that a real Prometheus tests.
- [tonic](tonic.md): generated gRPC code and tokio on a host's cores, and the same code on HTTP/2.
- [forwarding](forwarding.md): slots, and an unchanged gRPC server behind a host.
- [streams](streams.md): streams on ordinary calls, and their cost beside HTTP/2.
- [page-method](page-method.md): a page from any language, and what forwarding costs.
- [streams-under-load](streams-under-load.md): the window that a caller's streams share, joining short frames, and a gateway's downloads.

## The store and the fleet

- [reads-and-dead-leaders](reads-and-dead-leaders.md): a read that starts at the leader, but is not tied to it.
- [hot-keys](hot-keys.md): sharing the reads of a key that everybody reads, and the first millisecond of that.
- [write-path](write-path.md): pipelined writes, once and in order, and how many round trips one takes.
- [replication-notes](replication-notes.md): one-way messages between replicas, and what a write costs in datagrams.
- [failover](failover.md): noticing a dead leader in 8 ms, with no storm of elections.
- [failures-at-the-peak](failures-at-the-peak.md): racks that die and return beside read copies, and callers that did not know of a dead leader.
- [far-servers](far-servers.md): why a round trip of 50 ms stopped a cluster, and the waits that now follow the distance.
- [write-latency](write-latency.md): the stages of one write, and the ways of waking its log sooner that lost.
- [log-flush](log-flush.md): a trace of one flush, direct and asynchronous writes, and a log thread that polls.
- [write-stages](write-stages.md): a write on a server with 16 copies, who takes the turn after a flush, and whose stamps wait.
- [stamps-and-rests](stamps-and-rests.md): why stamps were asked for, and three rules that made a slow write slower.
- [writes-without-a-probe](writes-without-a-probe.md): the simulated 1,000 at measured costs, and a round trip less for an idle writer.
- [engines](engines.md): several engines on one log, and saved writes against cores.
- [write-rate](write-rate.md): writes in rounds, what an overload refuses, and where a write's time goes.
- [one-controller-for-writes](one-controller-for-writes.md): three designs in place of the gates, why the gates stay, and when they refuse.
- [flood-timeouts](flood-timeouts.md): where a flood's writes waited before they timed out, and what a gate does to a stall.
- [one-cpu-idles-in-a-flood](one-cpu-idles-in-a-flood.md): why writes time out or are refused on servers that share two CPUs, and what did not mend it.
- [read-copies](read-copies.md): feeding copies that do not vote, and how they know that they may answer.
- [copy-costs](copy-costs.md): reads that wait for memory together, and what a write costs at a read copy.
- [volatile-caches](volatile-caches.md): eviction, quotas, and shards that begin again by themselves.
- [memory](memory.md): why a server takes more than its quota, and what bounds that.
- [beside-memcached](beside-memcached.md): volatile caches, the binary protocol, TLS and backups, timed.
- [backups](backups.md): reading a running shard as of one moment.
- [key-table](key-table.md): reads without a lock, and snapshots without a pause.
- [log-time](log-time.md): expiry that counts an outage, and trusts no single wall clock.
- [restart-rule](restart-rule.md): Raft on disks that may be old.
- [founding](founding.md): telling a new cluster from one whose disks are not mounted.
- [joining-an-epoch](joining-an-epoch.md): ordering logs across epochs, and giving up no copy before its replacement is whole.
- [confirming-a-start](confirming-a-start.md): when one peer may confirm a restart, and what no rule can have.
- [restart-model](restart-model.md): searching that rule for holes, and what the search has to assume.
- [damaged-disks](damaged-disks.md): telling damage from a torn write.
- [one-flush](one-flush.md): filler ahead of the log, in place of a second flush.
- [three-logs](three-logs.md): committing on three logs, or on two with their stamps.
- [disk-formats](disk-formats.md): opening what an earlier release stored.
- [doubtful-values](doubtful-values.md): a third answer for exports and delayed flushes, and records that no value can pass for.
- [old-disks](old-disks.md): noticing that two disks have gone back.
- [one-home](one-home.md): which etcd a running process uses after `use-etcd`, and what a refill is worth.
- [warrants](warrants.md): how long a pair may serve without its third, and what that costs.
- [recorder-quorum](recorder-quorum.md): warrants that rest on no etcd, what each rule costs, and the wrong guesses.
- [warrant-model](warrant-model.md): what an exhaustive search refuted in those rules, and where they end.
- [stewards-record](stewards-record.md): servers outside a shard that remember how far it has come.
- [gateway](gateway.md): memcached's pipelines over independent calls.
- [gateway-speed](gateway-speed.md): a call for each shard, against twemproxy.
- [gateway-pipelines](gateway-pipelines.md): ordering by key, reading only what can be finished, and the meta commands.
- [bulk-loads](bulk-loads.md): one window for all loaders, and why their writes keep their timeout.
- [kubernetes](kubernetes.md): a map before its pods, a job that cannot found twice, and certificates that reload.
- [gateways-in-production](gateways-in-production.md): the binary protocol, TLS, readiness and stopping as process 1.
- [gateway-retries](gateway-retries.md): trying `noreply` writes for a minute, at most once and in order.
- [quiet-writes](quiet-writes.md): what `noreply` and quiet writes are owed, and the two inventions that were dropped.
- [late-writes](late-writes.md): dates on writes, a shard's memory of its changes, and reading on behind a full backlog.
- [failed-reads](failed-reads.md): why a failed `get` ends its connection, and what the reconnections cost.
- [catch-up](catch-up.md): bringing a replica of a large, busy shard back.
- [moves](moves.md): moving a replica under load.
- [dead-machines](dead-machines.md): a power cut that does without a tenth of the servers, a drain that ends every wait, and starts without etcd.
- [absent-servers](absent-servers.md): how a shard starts after a power cut without hearing every server.
- [stewards](stewards.md): who moves shards, and how they know that a server is gone.
- [placement](placement.md): cells of read copies, and an equal part of each cache for each server.
- [map-in-etcd](map-in-etcd.md): a map for 1,000 servers, as a snapshot and changes.
- [a-thousand-servers](a-thousand-servers.md): starts, power cuts and repairs of 1,000 real processes, at full speed.
- [ailing-servers](ailing-servers.md): blocked logs, servers that stay unready, full memory and rot.
- [names](names.md): finding services, hundreds of replicas, and when to believe that a host is gone.
- [shard-count](shard-count.md): why an operator sets it, and what a switch costs.
- [mistakes](mistakes.md): a wrong secret, a long deadline and a debug build, and how each says what it is.
- [etcd-client](etcd-client.md): TLS and logins, and building without `protoc`.
- [handovers](handovers.md): who must be waited for after a power cut, and the search in a changing fleet.
- [judging-edits](judging-edits.md): one judge for every change of the servers.
- [replicas-a-server](replicas-a-server.md): how many replicas a server may hold.
- [memory-pools](memory-pools.md): one budget for a server's catch-ups, and what bounds every other pool.
- [rivals](rivals.md): late writes are judged by log positions, and fail in doubt.

## Measuring and checking

- [baseline](baseline.md): the version that later ones are measured against.
- [load-generator](load-generator.md): offering load on time from cores that stall.
- [capacity-search](capacity-search.md): a search that one bad run cannot spoil.
- [benchmark-rig](benchmark-rig.md), [rig-network](rig-network.md): a fleet's worth of load on one machine.
- [bundles](bundles.md): giving a slice the groups of calls that a fleet makes.
- [rig-with-copies](rig-with-copies.md): how one machine pays for a server's share of a fleet's copies, and what the rigs then show.
- [near-the-target](near-the-target.md): every timed run on the way to a slice that first held the SLO, and what still spoils one.
- [profile-build](profile-build.md): a release that is optimised with a profile of itself, in one command.
- [repeatable-gate](repeatable-gate.md): fixed seeds, steps side by side, and an upgrade from the real last release.
- [played-servers](played-servers.md): 1,000 servers for one real builder to call.
- [where-calls-miss](where-calls-miss.md): which calls are late on each rig, and what each redesign gained.
- [where-the-time-goes](where-the-time-goes.md): a page, a read and a write in stages, each beside its floor, and why the last are last.
- [peers](peers.md): tuning gRPC and memcached, for a fair comparison.
- [final-figures](final-figures.md): every run behind the published figures of 0.2.0.
- [older-results](older-results.md): the figures of earlier commits.
- [racks](racks.md): a rack that dies at peak, and uplinks that are oversubscribed.
- [congestion-control](congestion-control.md): steering by delay once a network has overflowed, and links that are slower than their setting.
- [simulator](simulator.md): 1,000 servers in one process.
- [separate-machines](separate-machines.md): what one machine had hidden.
- [sixty-four-machines](sixty-four-machines.md): why goodput fell from 4 servers to 64, beside bare UDP, and a power cut under load.
- [sixty-four-machines-with-copies](sixty-four-machines-with-copies.md): the same with read copies, why callers refuse calls there, and power cuts that leave servers off.
- [fuzzing](fuzzing.md): getting past tags and checksums, and what was found there.
- [verdicts](verdicts.md): every promise, and what the last audit found of it.
- [promise-tests](promise-tests.md): the tests of each promise, and what they leave out.
- [audit](audit.md): the promises, held against what clients saw under faults.
- [strict-tests](strict-tests.md): 21 tests that had been loosened, and what each is now.
- [restored-tests](restored-tests.md): 23 more, and which of them are still open.
- [mixed-recorder](mixed-recorder.md): every kind of cache and client at once, on real processes.
- [rules-at-every-step](rules-at-every-step.md): what the store's simulation asserts, and flushing before every vote.
- [each-file-call](each-file-call.md): an error, a kill and a power cut at each call of the disk layer.
- [one-search](one-search.md): every fault, command, cache and client in one search of that simulation.
- [newcomer](newcomer.md): a model's trial of the manual, without the code, and where it stuck.
- [admitted-faults](admitted-faults.md): what became of the crashes and gaps in security that these pages had admitted.

## Bugs

- [`bugs`](bugs/README.md): a page for each bug that a review found, with its cause, its fix and what that cost.
- [cost-of-the-fixes](cost-of-the-fixes.md): all of them together, timed against the release before.
