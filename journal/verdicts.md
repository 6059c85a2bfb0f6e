# The promises, and their verdicts

## The last audit, of `2eaeb485`

A model that wrote none of the code recorded clients of real processes, on three shared CPUs. It used the earlier checkers unchanged, and could judge no rate or short time limit. It is from before format 14, handovers and the budget for catch-ups, each of which had a tester of its own.

| record | size | faults |
|---|---|---|
| A durable and a volatile cache, on 3 to 7 servers. Some runs had far servers, drifting clocks, read copies, or disks that drop what is not flushed. | 4.66 million requests in 15 runs | 311, with 36 drains and additions, 15 forced recoveries and 45 power cuts or reboots |
| Three memcached protocols | 375,000 requests | gateways that were cut off |
| A plain service | 854,000 calls | 168 |

**Kept.** No saved write was lost, and none ran twice or after a refusal. A client's writes kept their order. No read went back or was over a second stale, through sessions, tokens, hot keys and copies. A pair whose clocks were 5.9% slow stopped within 3.7 s of its cut, and the forced recovery first wrote at 5.2 s.

**Broken, and since mended.** [Late `noreply` writes](bugs/a-late-write-undoes-a-confirmed-change.md) undid 84 of about 15,500 contested keys. [A delayed follower served expired values](bugs/a-delayed-follower-serves-expired-values.md). [Moves did not end](bugs/a-slow-follower-stops-every-move.md) beside a slow or distant follower.

**Seen once, and untraced.** A follower 100 ms away kept up with only 8 MB a second, and the near one's death then stopped writes for 10 s.

## The audit of `1fc5a757`

A model that wrote none of the code listed the promises of the brief and the manual, and recorded clients of real processes under faults. It took first what is new since `0d5881fc`. The later sections are earlier audits, whose verdicts stand for what this one did not check.

**No run lost a saved write, ran a write twice or gave a wrong answer.** The promises on time were missed. All nodes ran on eight CPUs of a machine that other work kept at a load of 50 to 275, so those misses say little about servers that have CPUs of their own.

### The store's record

Each run had two memcached gateways, a gRPC gateway whose pages grpcio read, and the `oncue` command for tokens and linearizable reads. Each server had its own ext4 file system in memory, whose power cuts drop what is not flushed.

| cluster | seeds | requests | faults |
|---|---|---|---|
| Six servers and a map file, from six copies. The number changed to between 3 and 16 beside other faults. | 75101, 75106, **75109** | 1,424,139 | 105 |
| Five servers and etcd, with copies. Servers were added, drained, replaced, repaired and written off. | 75103, 75107 | 861,169 | 72 |
| Five servers and etcd. Each restart drew `0d5881fc` or this build. The format was then raised, and copies were added. One gateway stayed at `0d5881fc`. | 75102, 75108, **75110** | 1,294,610 | 102 |
| Three servers and a map file, mixed and upgraded in the same way | 75105 | 449,236 | 21 |
| Three servers and a recorder without data | 75104, **75115** | 669,748 | 24 |

The bold seeds had the default settings, under which the busy machine left only 53% of requests answered. The others had `--core-wait-max-ms 20` and a gateway timeout of 200 ms, so that more answers could be checked, and they do not count for times.
In all, 3,436,844 of 4,698,902 requests were answered. The rest were refused, timed out, asked for no reply, or ended with their connections. Servers counted at least 117,238 calls that read copies answered.

The faults were kills, pauses, power cuts of one server or all, cuts in one or both directions, lost and repeated datagrams, blocked disks, and restarts on old, empty and corrupt disks. Two servers and their copies were also cut off together with two gateways. Beside the recorder, two disks went bad at once, after the third replica had missed 4 s of writes.

### The record of calls and streams

| what | seeds | recorded | faults |
|---|---|---|---|
| Three grpcio servers behind `oncue host --forward`, and grpcio clients at three gateways. One gateway had no descriptors, and one was of `0d5881fc`. | 75111, 75112 | 46,625 unary calls, 7,964 pages of 87,205 calls, and 14,199 streams of every kind. 84,857 calls and 6,456 streams succeeded. | 114 |
| Pages of batched methods, and streams, in Rust. Servers had batches on or off at random, and in the second run some were of `0d5881fc`. | 75113, 75114 | 1,165,191 calls and 32,047 streams. 1,088,914 calls and 26,194 streams succeeded. | 59 |

Processes were killed, stopped and paused for up to 6.5 s, hosts were cut off, and datagrams were lost and repeated. Each handler logged what it ran.

### Verdicts

| promise | verdict | what was seen |
|---|---|---|
| Every request ends within 50 ms. | **broken** on shared CPUs, as [is known](bugs/gateways-that-share-cpus-reply-late.md) | 243 of 1,244,437 gateway replies were late, by up to 23 ms, after allowing for stalls that an idle process saw too. A long pipeline is timed from when the gateway reads it, and often waits longer from when it was sent. Native and gRPC calls were checked only for hangs. |
| Writes resume within 200 ms of a death, and a shard rides out one fault. | **broken** on starved CPUs, as [is known](bugs/writes-stop-while-a-server-catches-up.md) | Two of five deaths were followed by 201 and 247 ms of failed writes. In two of 23 other spells a shard failed for 1.6 and 1.8 s. All four were in seed 75109, at the highest load. We did not trace them. |
| A rolling restart fails no read. | kept within a limit | Three had no failure that a stall did not explain. In trials of an earlier build on the same crowded CPUs, some failed up to a tenth of reads. |
| No admitted request waits over 1 ms for a core. | kept, by the servers' own figures | 389 readings |
| Every request has exactly one outcome. | kept | None hung, and each entry of a completed page had one. |
| A write runs at most once, and a refused one never runs. | kept | It held for the store, for batches and for forwarded servers. |
| A saved write survives any one replica, a power cut of all, and both together. | kept | 1,170,516 checks, also before format 13. No write was acknowledged while two disks of three were blocked. |
| A client's writes apply in order. Its reads see them and never go backwards, at read copies too. | kept | 2,587,037 values read, of which 674,600 in pages. It held through 72 commands that set the number of copies. |
| A replica or copy that is cut off answers for only about a second. | kept | No read missed a write that was a second old. |
| Linearizable reads, tokens, versions, leases and expiry | kept | |
| A node with an old, empty or corrupt disk catches up before it answers. | kept | 5,818 first answers. A vote shows only if it loses a write. |
| A fourth server stops a shard that has two bad disks. | kept | Four times. The shards went on with nothing lost once the true disks were back. |
| Moves, repair and the drain of a dead machine keep every promise. | kept | Each cluster got well by itself after every fault. |
| This release runs beside `0d5881fc`, and a server can go back until the format is raised. | kept | Servers started 70 times as `0d5881fc`. Three of those panicked when a power cut failed their flush, which is that release's way to exit. This build never panicked. |
| A stream's messages come in order and at most once, and its handler starts at most once. | kept | No stream ended well with a message missing. |
| A cancelled upload is never taken for a whole one. | kept within the stated limit | The Python server read once more, as the manual says. None of 438 was saved. |
| A stream ends within 5 s of its host's death. | kept within 20 ms | The latest of 91 reached its Python client after 5.02 s. |
| A forwarded server gets no write that ends as `UNAVAILABLE`. | kept within the stated limit | Of 11,414 such writes, 25 had run. Each of those was open when its gateway was killed. |
| A method runs only under its own name, and keeps its status and trailers. | kept | |
| Each call of a batch has its own outcome, also beside servers without batches. | kept | |
| From 20 servers, shards start without a few absent ones after a power cut. | kept | `lab/fleet/scale.py 100 --steps power,absent --pack`: all were ready in 5.7 s. With one left off, 99% of the other 970 shards served in 7.8 s. That script does not look for lost writes. On a far busier machine, an earlier build took 25 and 14 s, and once had not bootstrapped when we stopped it after 110 s. |
| Overload, the targets for speed, shares of cores, grants, and a stream's bounded memory | not checked | |
| Volatile caches, zones and cells of many servers, copies that lack memory, flushes, and the order of late `noreply` writes across gateways | not checked | |
| Forced recovery, backups, memory images, clocks, full disks, names, attached services, tonic and security | not checked | |

### Can the checkers fail?

- The store's checker passed its 114 made-up records. In a real record it found planted stale reads, and a lost, a repeated and a refused write.
- Without the recorder, two old disks among three servers lose writes, as [the table of faults](../docs/faults.md#the-table) says. The checker then reported 9,262 losses.
- The checker of forwarded servers found all 14 errors that were planted in a real record. That of batches found each of six in a made-up one.

Two of our own first tries were wrong. One took a watch for a write at the gateway that had no descriptors, although its host knew it as a read. The other left a gateway running through the two old disks. That gateway remembered the lost writes and refused to read, so the checker saw errors and no loss. Both were mended before the runs above.

### The README and the fuzzers

From a fresh clone of `31051391`, the README's first command built and ran, and all its 10,000 pages were whole and right. `cargo xtask test` passed its format, lints and build, and we stopped it once its tests were running. The machine already had nextest and the optional programs.

All 17 fuzzers ran for 30 s or more, on 7.7 million inputs, and found nothing. On `31051391`, `gateway_binary` had failed within 100 inputs: a malformed quiet read ends its connection, as it does in `0d5881fc`, where the target and one line of the manual expected the connection to stay open. Those two were corrected, and the gateway was not changed.

## A check of `1a9cabc2`

A model that wrote none of the code recorded native clients and gateways on a durable and a volatile cache, on three CPUs of a busy machine. Ten runs made over 6 million requests through 360 faults, with 3 to 6 servers, and three of them mixed in servers of `0be6ce6b`. An audit of disk faults added 260,000 requests. At most one disk was bad at a time.
Its checker keeps every state that a key can be in, and noticed planted errors. No random run lost a write or gave a wrong answer, but a directed case did both. The promises that are not listed keep their verdicts below.

| promise | verdict | what was seen |
|---|---|---|
| P3, P6, P47, P161 | **broken** | After a disk is replaced, an overruled pair gives old values and loses acknowledged writes, with etcd and four servers, which is [now fixed](bugs/a-new-disk-needs-no-warrant.md). P3, P6 and P161 held in the random runs. |
| P1, P12, P69 | broken within a known limit | In the audit, 32 of 253,653 gateway replies took 50 to 67 ms on shared CPUs. No native call hung or took over a second; their 50 ms was not judged. |
| P92 | not settled | Nine rolling restarts failed 25 of 269,000 reads, and five of the nine failed none. Calm spells failed 0 of 46,000. Shared CPUs are a known cause. |
| P2, P39 | kept | No append or count ran twice, also through cuts of about a minute. |
| P4, P41, P42, P43, P44 | kept | Order, own writes, tokens and linearizable reads held, and no read was over a second stale. |
| P11, P40, P46, P123 | kept | Kills, power cuts that lose what is unflushed, and old, empty and corrupt disks lost nothing. |
| P45, P66, P67, P68, P72, P145, P202 | kept | Every reply, `busy` and `timeout` fitted the models. |
| P125 | kept | No version had two values, and no stale `cas` stored. |
| P50, P192, P194 | kept within a limit | No value went over 10 ms early or 300 ms late (500 for native clients), also with a new monotonic clock at each reboot. Flushes and wrong wall clocks were not tried. |
| P144, P151 | kept | Hot keys and volatile caches gave no older or deleted value. |
| P197 | kept | Through rolling restarts and single kills, the volatile record fitted the durable model. |
| P52 | kept | After five kills of one server, no process saw a shard's writes fail for over 40 ms. |
| P78, P133, P135, P150, P154 | kept | Drains, additions and changes of quota ended beside faults, and lost nothing. |
| P5, P27, P53 to P55, P57, P58, P62, P63, P83, P106 | kept in the audit | It has few samples of each, and the wait for a core is the servers' own figure. |
| P14, P49, P70, P73, P79, P80, P85, P88, P148, P152, P189, P190, P199 to P201, P203, P211, P214 | kept in part | Answers were right and the cluster came back. Their times, figures and other clauses were not judged. |

## A check of `d64d0235`

A model that wrote none of the code ran the shipped programs on two CPUs, and took first the promises that the checks below had left out. An exact model judged 150,000 replies through 309 faults and commands, and found one wrong answer: [a time to live that stood still](bugs/a-time-to-live-stands-still.md). No write was lost or ran twice.
The breaches of P73, P84, P162 and P167 have since been fixed. P7 and P224 need more CPUs, and have no verdict. "Within a limit" also marks a check that was made only in part.

| promise | verdict | what was seen |
|---|---|---|
| P2 | kept | No write ran twice in three fault runs that an exact model judged. |
| P3 | kept | No saved write was lost through power cuts, emptied disks, and slow, full or failing disks. |
| P4 | kept | Text, meta and binary clients read their own writes, in order, through the fault runs. |
| P5 | kept within a limit | Of 74,000 handlers at up to four times capacity, none waited over 1 ms; a request that is sent back counts afresh. |
| P6 | kept | No read gave an old value after reboots and emptied disks in the fault runs; P73 has the one wrong answer. |
| P8 | kept | With replies dropped, a 100 KB request sent only its prefix, and an idle service's large requests passed a busy one's small ones. |
| P15 | kept | In overloads and 30% loss, no write ran twice or after Busy. |
| P17 | kept within a limit | A lasting overload was refused at once, but up to 2% of refusals came just before the deadline. |
| P18 | kept within a limit | A flood shed low pages and no neighbour's call, but 5 of 900 top-rank calls were Busy for their deadline; cheating was not tried. |
| P19 | kept | All 900 calls of a neighbour were answered in time while one service was flooded. |
| P21 | kept | All calls passed through a delay line of about 2 ms, with the caller's settings unlike its server's. |
| P23 | kept | The prefix fell from 616 to 170 bytes under a queue, and an idle service's requests passed that queue. |
| P24 | kept | Native and tonic calls were answered after 55 s, and a timeout of 90 s ended at 60 s. |
| P25 | kept within a limit | At four times capacity a linked service kept its rate, and an attached one 79% of its best; uplinks were not tried. |
| P27 | kept | The longest wait of 74,000 overloaded handlers was 999 µs. |
| P28 | kept | Two flooded services got shares within 5% of each other, and one alone got the whole core. |
| P29 | kept | Six callers of a 20 ms handler on two cores failed none of a neighbour's 450 calls. |
| P30 | kept | Of 200 queued calls that were given up after 30 ms, only 9 ran. |
| P31 | kept | With each of two cores frozen in turn, all 1,680 reads and writes were answered. |
| P32 | kept | Calls passed 500 waiting handlers and a panic, and an idle host took 1.3% of a core. |
| P34 | kept | None of 33,000 handlers of an overloaded attached service waited over 1 ms. |
| P35 | kept | Three other users could not attach, and the service's memory had neither a neighbour's messages nor the secret. |
| P37 | kept | A frozen service was detached after 1.05 s, and 400 MiB of its calls grew the host by 131 MiB. |
| P39 | kept | The model found no repeated write through changes of leader and restarts. |
| P40 | kept | Every acknowledged write survived 16 power cuts on disks that lose what is unflushed. |
| P41 | kept | The model found no write out of order, with pipelines and timeouts. |
| P42 | kept | No read went backwards at a gateway in the fault runs. |
| P45 | kept | No write that was answered busy showed later in the fault runs. |
| P47 | kept | Another cluster's folder was refused untouched, an earlier epoch's was set aside unserved, and empty disks waited for found. |
| P50 | kept | Values expired on time while one server's wall clock jumped. |
| P56 | kept within a limit | With slow disks and 3,000 open writes there was no election, and under 3 in 1,000 timed out; the best rate was not sought. |
| P62 | kept | Three full disks refused writes, served reads and kept their keys through a power cut. |
| P65 | kept within a limit | The shipped example measured 72 bytes a key at two million keys, but 131 at 200,000. |
| P66 | kept | Every write's reply, busy and timeout fitted the model in the fault runs. |
| P67 | kept | Pipelines of up to six requests fitted the model for each key. |
| P68 | kept | Shared counters and cas cells never acted on an old value. |
| P69 | kept | A hundred pipelines of 32 requests, with dead shards, each ended within 45 ms. |
| P70 | broken | Loads of 30,000 sets passed, but a quarter of 100 pipelined gets of 1 MB fail on an idle cluster. |
| P71 | kept | With two of six shards dead, no request to a live one failed in any pipeline. |
| P72 | kept | No key of a dead shard showed as a miss. |
| P73 | broken | While a shard's log is stuck, mg's t stands still, and was up to 20 s too high. |
| P74 | kept | Sixteen random text, meta and binary scripts got the same replies however they were cut. |
| P75 | kept | Stats counted all eight writes that were given up, and a write with q reported its timeout. |
| P76 | kept within a limit | Of 45 bad requests, 44 got memcached's first line; flags of 2^32 are refused where memcached stores. |
| P77 | kept | With a pool of 16 MiB, 300 clients that did not read and 3,000 idle ones kept it under 80 MiB. |
| P81 | kept | No shard shared a domain after add, drain, remove and replace. |
| P83 | kept | A server whose flush gave EIO exited with 1, and nothing was lost. |
| P84 | broken | A memory limit held a move back, but a move filled a disk that had too little room. |
| P86 | kept | Three former servers with old disks and an old map gave no old answer, alone or beside the true ones. |
| P89 | kept | An emptied etcd and a restored one each had the latest map within 3 s. |
| P90 | kept within a limit | Ten thousand calls drew no traffic from etcd; only five servers were tried. |
| P91 | kept | Another wire version, a later format and another server's folder each got a clear error, and no file changed. |
| P100 | kept | Native and tonic handlers passed Busy on only with unchanged, after six attempts. |
| P102 | kept within a limit | With 32 MiB of buffers, requests took the gateway to 82 MiB, and 200 unread responses of 1 MiB to 226. |
| P105 | kept | Status told a wrong secret, a missing one and a dead server apart, and advised no drain. |
| P106 | kept | Clean starts of three servers with a file and five with etcd logged no warning. |
| P107 | kept | A debug build warned once for 20 failed calls. |
| P108 | kept | No captured datagram showed its payload, and none with a flipped bit ran. |
| P109 | kept | An etcd beyond loopback without TLS or a login was refused, as were a readable secret, key and password. |
| P110 | kept | None of 3,429 altered, cut or random datagrams ran a handler or drew a reply. |
| P111 | kept | A replay of 101 writes ran none, before or after a restart, and no captured header repeated. |
| P112 | kept within a limit | With files standing in for both devices, a host exited with 75 and ran no more writes; no real hypervisor was used. |
| P114 | kept within a limit | A peer with 30,000 open calls and 100 MiB failed no call of another; malformed sealed frames were not tried. |
| P115 | kept | With no address given, both gateways and a server's HTTP listened only on 127.0.0.1. |
| P116 | kept | Until returned at its 50 ms deadline, or as soon as its calls had ended. |
| P118 | kept | A caller still shed 100 ms after a flood, and no longer after 270 ms. |
| P119 | broken | Eight waiting callers of a 200 µs read are shed, although their queue needs 2 ms of their 20. |
| P122 | kept within a limit | Handlers that spun for 300 ms failed no call of a neighbour; blocking SIGURG was not tried. |
| P125 | kept | No version was reused and no stale cas stored in the fault runs. |
| P126 | kept | Writing 143 MiB six times, with a follower away, took at most 340 MiB of disk. |
| P128 | kept | Six hundred HTTP connections held 64 descriptors. |
| P129 | kept within a limit | Dead shards added up to 63 ms to 12,000 gets, and 200 to 250 ms to bulk loads, on shared CPUs. |
| P130 | kept | None of 40 rejected values that held a delete command ran it. |
| P131 | kept | Writes went on and were kept with etcd emptied, restored or frozen and a steward dead. |
| P132 | kept | With two of three stewards dead, a drain finished. |
| P134 | kept | A cache that was added by hand served after a rolling restart and found. |
| P136 | kept | Calls went on when a file's list was emptied and when a DNS name vanished. |
| P140 | kept | Of five tonic calls in a fan-out, only the three with short timeouts expired. |
| P141 | kept within a limit | It took in 31 requests of 1 MiB at once, which is the documented 32 MiB, and the rest waited. |
| P142 | kept | A gRPC client that took no responses was cut off after 21 s. |
| P143 | kept | A first call, and a batch of ten, were each one datagram each way. |
| P146 | kept within a limit | Writes paused for 53 to 58 ms at a leader's death, and the lead returned within a second; the election alone was not timed. |
| P147 | kept | Four archives of format 11 gave their release's replies after kills at the start, and one's copies exported as many keys as before. |
| P149 | kept | A server whose host name moved was followed within 2 s. |
| P151 | kept | A volatile cache gave binary clients no deleted or older value in the fault runs. |
| P159 | kept | Of 25 pairs of caller and method, only the listed ones ran, each under its true name. |
| P160 | kept within a limit | Background pages were shed first, but up to 2.3% of higher ones were refused too. |
| P162 | broken | Packets shrank with no failed call, but under large requests they stayed small for over 20 s after the path healed. |
| P163 | kept | A large write whose replies were all dropped ended as Busy, and did not run. |
| P164 | kept within a limit | Refusals ended within 20 ms of a stall or flood at a steady rate, but not for the waiting callers of P119. |
| P165 | kept within a limit | Loss of 5% shed nothing, and a full link shed 41% as CallerOverloaded, but 13% timed out. |
| P167 | broken | Oversized responses said that they ran, but 3,500 writes beyond an account's 16,384 timed out, and were not refused. |
| P168 | kept | Native and tonic nested calls had their parent's deadline, rank, class and trace. |
| P169 | kept | A sampled page had linked spans for itself, its calls and their handlers, and an unsampled one had none. |
| P170 | kept within a limit | Brief reads were counted, and some ran again under loss; their share was not measured. |
| P171 | kept | A dropped task ended and a detached one finished, and only a pinned host with the default had a thread that kept callers awake. |
| P172 | kept | An attached service was refused the store's status, replication, epochs and scans. |
| P173 | kept within a limit | This kernel refused to pass a lingering socket to the host, and calls and attaching went on; no older kernel was tried. |
| P176 | kept | A service whose handlers never ended got exactly 32,768, and its new version was served at once. |
| P177 | kept | A handler for SIGURG that was installed before attaching was still called. |
| P178 | kept | Two old disks stayed stopped through a restart, and kept their keys. |
| P179 | kept within a limit | Two servers put back with their proofs gave no wrong answer, and the third stopped them; two logs that differ were not tried. |
| P180 | kept | Among four servers, two old disks never answered, and the true disks brought every key back. |
| P182 | kept | A server refused an older map, and a write with another cluster's map got an error. |
| P184 | kept | After the first choice died unsent, a second trust chose another replica, with its later writes. |
| P185 | kept | A stand-in, and trust on the accepted server, each kept all 60 keys. |
| P186 | kept | All 375 deletes ran after another file had taken every free byte of all three disks. |
| P187 | kept within a limit | One sender's snapshot ran at 0.52 Gbit/s on the wire, but with three shards a server took in 0.93, and briefly 1.3. |
| P193 | kept | Jumps of one wall clock by up to 400 days expired nothing early, also across power cuts, and caused no election. |
| P201 | kept | Noreply writes to a dead shard were retried for a minute before their connection closed, and one landed when its shard returned. |
| P204 | kept within a limit | In a flood by 200 connections on shared CPUs, a bystander's slowest reply took 60 ms. |
| P205 | kept | None of 1,248 small reads failed beside another connection's reads of 50 to 60 MB. |
| P206 | kept | None of 186 writes that were refused for memory ran, and one connection could not take 10 MB of 16 MiB. |
| P207 | kept | Silent and unread connections gave way after 30 s, and a vanished client was closed after 50 s. |
| P208 | kept | A stopping gateway answered what was sent, waited for noreply writes, and exited with 1 when it gave one up. |
| P209 | kept | Both gateways stopped as process 1, and /ready failed 2.5 s after all servers froze, but not for dead shards. |
| P210 | kept | Only the authority's clients on TLS 1.2 or 1.3 got in, and every form of flush_all erased nothing. |
| P211 | broken | After a power cut of seven servers with one left off, no shard served, which is a known issue. |
| P212 | kept within a limit | A change of a quota sent each follower 593 bytes, and six idle ones got 90 in all in 10 s; 64 moves were not tried. |
| P213 | kept within a limit | The map stayed whole and 26 KB through 82 killed writers; compaction was not reached. |
| P214 | kept within a limit | Hosts that were set to play other releases chose their newest common version; only one real version exists. |
| P215 | kept within a limit | The commands did as listed, with at most five peers each, but unequal domains gave shares of 78 to 133%. |
| P217 | kept within a limit | A change passed a silent DNS server in 5.3 s; a silent member of etcd was not tried. |
| P219 | kept | A gRPC write that was called as a read was refused, and did not run. |
| P220 | kept | It held to 10,000 connections, 32 KiB of metadata and half of a 32 MiB pool for one connection, and offered 1,024 calls. |
| P221 | kept | Promtool passed three kinds of /metrics, every series in the alerts exists, and outcomes and codes were counted exactly. |
| P226 | kept | Six hundred HTTP clients held 64 descriptors, and one that did not read was closed after 30 s. |
| P228 | kept | A host that ran a service without a table for it ran none of its calls. |

## Three checks of `fd74a182`

Three models that wrote none of the code ran the shipped programs. One checked 1.1 million outcomes of the store through 390 faults and commands, with 172 backups. One checked 137,000 calls to linked, attached and gRPC services through 360 faults. One followed the runbooks.
Neither record had a lost or repeated write, or a wrong answer. Their other trials found 20 bugs, each of which has its page. They judged few times, and ran few cases of [the known issues](../docs/known-issues.md), so "held" clears none of those.

| verdict | promises |
|---|---|
| held | P1, P2, P3, P4, P6, P11, P12, P13, P15, P22, P26, P33, P39, P40, P41, P42, P43, P44, P45, P63, P64, P66, P67, P68, P72, P78, P88, P92, P95, P96, P97, P98, P99, P101, P103, P104, P106, P113, P117, P120, P123, P127, P133, P137, P139, P145, P151, P155, P161, P174, P183, P190, P191, P195, P196, P197, P198, P199, P202, P216, P218, P227 |
| held in part | P9, P10, P16, P38, P49, P50, P51, P52, P53, P54, P55, P57, P58, P62, P73, P79, P80, P82, P87, P93, P124, P125, P135, P144, P148, P150, P152, P153, P154, P166, P181, P188, P192, P194, P201, P203, P225 |
| broken | P14, P20, P36, P46, P48, P59, P60, P61, P85, P94, P121, P138, P156, P157, P158, P175, P189, P200, P222, P223, P229 |
| not checked | P5, P7, P8, P17, P18, P19, P21, P23, P24, P25, P27, P28, P29, P30, P31, P32, P34, P35, P37, P47, P56, P65, P69, P70, P71, P74, P75, P76, P77, P81, P83, P84, P86, P89, P90, P91, P100, P102, P105, P107, P108, P109, P110, P111, P112, P114, P115, P116, P118, P119, P122, P126, P128, P129, P130, P131, P132, P134, P136, P140, P141, P142, P143, P146, P147, P149, P159, P160, P162, P163, P164, P165, P167, P168, P169, P170, P171, P172, P173, P176, P177, P178, P179, P180, P182, P184, P185, P186, P187, P193, P204, P205, P206, P207, P208, P209, P210, P211, P212, P213, P214, P215, P217, P219, P220, P221, P224, P226, P228 |

## A check of the store, at `0be6ce6b`

A model that wrote none of the code checked about 500,000 requests to gateways and 376,000 native ones. They met kills, pauses, cuts, power cuts and emptied disks, beside moves and added and volatile caches.
It judged no time, and tried no old disk, full cache or backup. The known bugs' cases were not run. Promises that are not named here were not checked.

| verdict | promises |
|---|---|
| held in part | P1, P11, P12, P14, P15, P46, P49, P50, P52, P53, P54, P55, P57, P58, P73, P79, P80, P82, P133, P135, P144, P152, P189, P194, P197, P200, P201, P203, P211 |
| held | P2, P3, P4, P6, P39, P40, P42, P43, P44, P45, P66, P68, P72, P78, P123, P125, P150, P151, P154, P190, P202 |
| broken | P41, P67, P145, P161, P192 |

## The last check, of `787bac6c`

A model that wrote none of the code made it, with every node as its own process on one machine.
**No saved write was lost, none ran twice or out of order, and no answer was wrong. But 11 of the gateway recorder's 24 runs failed a check of time or of overload.**
The machine's 32 CPUs were shared with builds, searches and fuzzers, at a load of 40 to 250. So the check cannot say whether those promises hold on idle CPUs.
The seeds were random, and no run was repeated. The recorders are not in the repository.
One change came after it, to how a service is handed its files as it attaches. The recorders of pages and of large requests ran once more on that, at `8293e753`, and found no breach in 63 faults.

### The record

| recorder | runs | outcomes | faults | failed |
|---|---|---|---|---|
| The gateway's: all eleven profiles with each of the seeds 435070 and 321250 | 22 | 7,466,203 | 252 | 11 |
| The same with pinned servers under a stream of reads: `device` and `disk`, seed 655433 | 2 | 362,411 | 18 | 0 |
| Caches and backups, with 117 backups | 3 | 4,305,026 | 51 | 0 |
| Pages and bursts of single calls, to linked and attached services and the store | 1 | 10 million | 41 | 0 |
| The store's pages at and past capacity | 5 | 104 million, of which 13 million were answers | 41 | 0 |
| Requests of up to 4 MiB to an attached service | 1 | 10,796 answers | 47 | 0 |

The last two are new. In the first of them, 3, 9 or 30 clients each keep a page of 290 uneven reads, six sets and four increments open, on four servers of one thread. One read in twelve is of a hot key of 10 KB.
In its two long runs servers are killed, paused and cut off, come back with old and empty disks, and are upgraded one by one. Each increment's answer shows whether any was lost, repeated or reordered.
In the other, handlers keep their requests, wait with them, change them, echo them and hand them to threads, while the service is paused, killed and replaced.

| check that failed | runs | how often | at worst |
|---|---|---|---|
| No wait is over 50 ms (P1, P12, P69) | With both seeds `flood`, `swamp`, `disk` and `chaos`, and with the second `fleet`, `storm` and `large` | 611 of 3,375,402 requests, 594 of them in `flood` | 92 ms |
| At most 4 writes in 1,000 time out in a flood (P5, P56) | All four of `flood` and `swamp` | 9 of 24 steps | 0.7% |
| A flood leaves 80% of the best rate (P25, P56) | Both of `flood`, and the second of `swamp` | 3 of 24 steps | 69% |
| A flood causes no election (P56) | The first of `flood` | 1 of 24 steps | 4 terms |

The recorder tolerates one more: 31,267 of 64,207 requests in long pipelines waited over 50 ms from when they were sent.
The recorders of pages do not judge time, since they pause their own callers. But with no fault too, thousands of the store's reads took over 50 ms, and a page up to 0.3 s.

### Each promise's verdict

The promises' words are in the two lists below, and so are the reasons for those that are broken by a limit.

| verdict | promises | evidence |
|---|---|---|
| held: recorder | P3, P11, P27, P39, P40, P41, P45, P49, P52, P53, P57, P58, P62, P63, P67, P74, P82, P83, P89, P92, P106, P108, P110, P113, P123, P131, P133, P135 | The gateway's recorder. Writes resumed within 75 ms of a death. P27 is by the servers' own figure. Earlier builds [failed a few of these](#the-builds-before-it). |
| held: recorder | P13, P14, P33, P143, P158 | Pages, for outcomes and whole messages, on IPv4. Each run of a read gives different bytes, so no answer was made of two runs. Services were killed and paused, but did not scribble. |
| held: recorder | P144 | A million reads of hot keys were answered at their callers, and none was older than its client was owed. |
| held: recorder | P145, P150, P151, P155 | Caches and backups, where 361 appends timed out and yet ran, each in order. So did 8,909 of the pages' increments. |
| held: recorder | P148 | Two rolling upgrades under full load, and a probe of the refusals. The next release was played by this one. |
| held: probe | P146 | Eight leaders were killed or frozen. A client's next write was saved after 14, 16, 16, 17, 19, 20, 23 and 28 ms. The 8 ms themselves cannot be seen from outside. |
| held: probe | P147, P149, P153, P154, P156, P157, P159 | The earlier probes, run again. P149 was tried with a file only. |
| **broken** in the record | P1, P12, P69 | [Bug](bugs/gateways-that-share-cpus-reply-late.md). No request hung. |
| **broken** in the record | P5, P25, P56 | [Bug](bugs/flood-on-shared-cpus-times-out.md). |
| **broken** in the record | P160 | [Bug](bugs/background-floods-cost-normal-pages.md). It is [nearly kept](#classes). |
| **broken** by a known bug, and not in the record | P4, P6, P42, P43, P46, P68, P72 | It takes two restored images of memory. [Bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). |
| **broken** by a known bug, and not in the record | P70 | [Bug](bugs/gates-close-on-servers-that-wait-for-cpus.md). |
| **broken** by a limit, and not in the record | P2, P15, P44, P50, P54, P55, P66, P73, P78, P80, P85, P88, P111, P125 | As before. Thirty servers that all rebooted were ready after 2.6 s, also with one disk empty. |
| **broken** by a limit | P152 | Both bugs are mended: running clients were served after old folders had repeated an epoch. Beyond epoch 65,535 they were not, at `c9c620e9`, as [the manual](../docs/caches.md#what-a-volatile-cache-promises) admits. |
| **broken** by a known bug, and not tried | P16, P17, P32, P99, P103, P119 | [The known issues](../docs/known-issues.md). For P32 it is the cost of idle replicas. |
| not checked, and last found **broken** | P7, P18, P29, P31, P34, P47, P48, P64, P86, P91, P94, P102, P105, P109, P114, P126, P128, P130, P139, P141, P142 | Some have had fixes since, which no check has tried. P7 is in [the results](../docs/results.md). |
| not checked, and last found to hold | P8, P9, P19, P20, P21, P22, P23, P24, P26, P28, P30, P35, P36, P37, P38, P51, P59, P60, P61, P65, P71, P75, P76, P77, P79, P81, P84, P87, P90, P93, P95, P96, P97, P98, P100, P101, P104, P107, P112, P115, P116, P117, P118, P120, P121, P122, P124, P127, P129, P132, P134, P136, P137, P138, P140 | Their evidence is from `4610934` or earlier. P76 is outdated, since the binary protocol is now served. |
| never checked | P10 | |

### Classes

Two servers of one core can serve about 760 pages a second, of 20 calls each. These are the shares of background, normal and critical pages that were whole.

| pages offered a second | before the mend, with real-time priority | `787bac6c`, without it |
|---|---|---|
| 200, 200, 100 | 100, 100, 100% | 99.4, 98.7, 99.1% |
| 1,500, 400, 100 | 21, 85, 95% | 12, 96.5, 98.3% |
| the same, after a server's restart | 19, 83, 92% | 13, 98.6, 99.8% |
| 600, 1,500, 100 | 1, 43, 85% | 0, 42, 96.2% |
| the same, after a server's pause | 1, 44, 88% | 0, 44, 98.5% |
| 400, 800, 1,500 | 0, 1, 46% | 0, 1, 53% |

The project's test had passed, since its calls come singly and at even gaps.

### What else it found

**Pages that are tried again at once can starve on crowded CPUs.** Through their faults, nine clients got 85,000 answers a second and thirty got 39,000, from servers that each had under half a core.
In three short runs without faults, three, nine and thirty got 167,000, 199,000 and 235,000, but at `f5ef0da7`, on a fuller machine, 90,000, 84,000 and 31,000. With real-time priority an earlier build gave 270,000, 341,000 and 240,000.
The load of the machine changed between runs. This was not traced, nor compared with an earlier release, and has no test of its own.

These guesses were wrong:

- That a response's early pieces could mix with another run's. A server never runs an attempt twice.
- That a restore's flush, whose delay is the largest there is, would wrap or show as an expiry. It did neither, after reboots and snapshots, or in an export or a backup.
- That compaction would disturb a scan. All 132 backups that were taken while sizes changed were whole.
- That a bounded queue of requests for chunks would stall a catch-up. 300 shards with 360 MB were refilled in 4 s, and in 7 s with a tenth of all datagrams lost. A writer then waited for up to 314 ms.

### The builds before it

The gateway's recorder made 23 runs of builds on the way, at loads of up to 750. None lost or repeated anything, and 16 failed. The last series was stopped early, for the final build.

| build | seed | passed | failed |
|---|---|---|---|
| `c9c620e9` | 975801 | | `crash`, `disk` and `chaos` had 62 waits over 50 ms. |
| a trial merge | 830028 | `disk`, `crash` | `device` had 4. |
| another | 740256 | `device` | In `disk` the gateways' CPUs stalled for 27% of the run. |
| the same | 844797 | | `swamp` and `large` had 51 long waits. In `network` the CPUs stalled, and 6 calls failed during a rotation (P113). In `fleet` one read was refused during a rolling restart (P92). |
| `f5ef0da7` | 863994 | `calm`, `fleet` | `swamp` and `flood` had 314 long waits, and up to 1.4% of timeouts. In `network` 2 calls failed during a rotation. In `crash` writes stopped for 2.2 s of a rolling restart, while the load leapt and a server took 3 s to start. [Bug](bugs/writes-stop-while-a-server-catches-up.md). |
| the same | 412697 | `fleet`, `chaos` | `storm` and `large` had one long wait each. In `network` 2 calls failed during a rotation. |

With no fault, 0.1 to 0.5% of requests failed on this machine, which is as many as in those rotations. At `f5ef0da7` eight failovers took 14 to 54 ms.
One run of the pages failed by the checker's own fault: it took a killed attached service's documented error, that a write may have run, for a breach. It now counts such a write as in doubt.

### The tests that changed since `f289b03e`

All were read, and none has a looser bound. These changed in more than form:

- `a_probe_that_finds_room_needs_no_grant` went with its mechanism. Its successor still wants one answer and one run.
- `a_caller_hears_that_an_overload_ended_while_it_was_not_calling` has a heavier and longer load, and the same assertions.
- `a_sender_that_only_stalled_is_not_put_on_probation` keeps its bound for calls of different ranks. Calls of one rank now share leases, so it wants only five of those to expire.
- The two tests of volatile epochs were rewritten for their fixes, and ask for more.
- The test of credentials now expects a restore to need `admin`.

## The check up to `8d0c16c2`

A model that wrote none of the code checked the changes since `f7a83ed5`, with every node as its own process on one machine.
**No saved write was lost, none ran twice or out of order, and no answer was wrong.** It found seven other faults, which are [listed below](#what-it-found).
The machine's 32 CPUs were shared with builds and tests, at a load of up to 170. So this check says little about time, and nothing was run at peak load.

### The gateway's recorder

It made 31 runs, with 7,056,876 requests and 398 faults. The seeds were random, and no run was repeated. Two series were stopped early, for a later build. `swamp` was not run.

| build | seed | profiles | checks that failed |
|---|---|---|---|
| `849af3a3` | 426304 | crash, disk, network, fleet, chaos, large | In `disk` the gateways' CPUs stalled for too much of the run, 21%. |
| `4d67ce13` | 843056 | device, disk, storm | None. |
| a trial merge | 299249 | crash, large, calm | The same stalls in the last two, 50 and 37%. |
| `7ac2cbba` | 586669 | calm, crash, disk, device, network | In `disk`, 3 of 154,344 requests took over 50 ms, and 56 at most (P1). During a rotation 4 of 3,783 failed (P113). The other three rotations failed none. |
| `5a81cfda` | 272240 | all but storm and swamp | In `fleet`, 7 of 203,067 took over 50 ms, and 77 at most. In `flood`, 194 of 89,604 did, and 99 at most. [Bug](bugs/gateways-that-share-cpus-reply-late.md). |
| `8d0c16c2` | 415716 | crash, disk, network, chaos, fleet | In `crash` the CPUs stalled for 32% of the run. At its end each server was asked twice for each key, and for 32 of 1,799 only one answered in time (P3). Every answer was right, and all replicas were ready. |

The last failure looks like lateness, but the record cannot prove that those keys had a second copy.

### Two new recorders

Neither is in the repository.

**Caches and backups.** Clients set, delete, swap, append to and read keys through two gateways for each cache, and read two large keys without pause. A durable cache and up to two volatile ones share the servers, and a backup is taken about every two seconds.
Servers are killed alone, in pairs and all together, and come back with 1 to 9 threads and with kept, old or empty folders. They are paused and cut off, shards move, rights are revoked, and datagrams are lost, repeated and delivered late.
Twelve runs had 9,160,181 outcomes, 306 faults and 661 backups, and no breach. Two of them were of `8d0c16c2`. When a record was spoiled on purpose, eleven of the checks failed, as they should.

**Pages.** Pages of 3 to 900 plain calls mix five methods, lazy requests and large messages, and a tenth are dropped half way. Each answer is a hash of its request, and servers log each write's start and end. Other pages make 300 reads and three writes of the store.
Seven runs had 58 million outcomes, of which 36 million were answers, and no breach. One was of `8d0c16c2`. The plain calls overloaded their servers, and many were refused.

### The new promises

"Last" is the latest build on which a promise was tried.

| | promise | verdict | last | evidence |
|---|---|---|---|---|
| P143 | Each call of a batch has exactly one outcome, its own, also in runs and with held answers. | held: recorder | `8d0c16c2` | Pages. |
| P144 | Shared reads of a hot key keep every promise on reads. | held: recorder | `8d0c16c2` | Both recorders read large keys at high rates. They did not count the reads that were shared. |
| P145 | A write that takes a bypass runs at most once, and never after a later write to its key through that gateway. | held: recorder | `8d0c16c2` | In three runs on one shard, 674 appends timed out and yet ran, each in order. The order against a flush is only tested by `so_do_writes_that_pass_the_request_that_is_under_way`. |
| P146 | A dead leader is replaced after 8 ms of silence. | not checked | | The older limit of 200 ms held (P52). |
| P147 | Folders of `67ca83f` open whole. | held: probe | `5a81cfda` | 3,000 keys, with a flush, a delete, flags, an expiry and a version. |
| P148 | Servers upgrade one at a time. The format rises only once all can read it, and an earlier release then refuses the map and the folders. | held: probe | `5a81cfda` | The next release was played by this one. |
| P149 | A map follows host names, in a file and in etcd. | held: probe | `849af3a3` | Addresses were changed and swapped. |
| P150 | Shards move under load with the map in etcd, and any number of engines can open a folder. | held: recorder | `8d0c16c2` | Caches and backups. |
| P151 | A volatile cache gives a client its own write, a later one or a miss. A `cas` never stores over a replaced value. | held: recorder | `8d0c16c2` | Also with oversized sets, and gateways that reached only a replica that was left behind. A renewal forgets a delayed flush, as the manual now says. |
| P152 | A volatile shard comes back by itself. | **broken** | `8d0c16c2` | It always did in the record. But after old or lost folders it could refuse running clients. Both causes have been mended since. [Bug](bugs/new-disks-repeat-a-volatile-epoch.md). [Bug](bugs/a-volatile-shard-runs-out-of-epochs.md). |
| P153 | A volatile cache never blocks a durable one. | held: probe | `7ac2cbba` | After two fixes. |
| P154 | No change of a class, a name or a quota loses a durable key. | held: probe | `849af3a3` | Maps were edited by hand and set back, a name was used again, and a quota was lowered. |
| P155 | A backup has each shard as of one moment, with every write that was saved before it began. | held: recorder | `8d0c16c2` | Each of the 661 was read by the checker's own parser. |
| P156 | A restore keeps binary keys, flags, expiry and a pending flush, and can be repeated. A cut or damaged file changes nothing. | held: probe | `5a81cfda` | It was killed once, and repeated through crashes and loss, under a gateway that kept running. |
| P157 | A restore that cannot fit changes nothing. | held: probe | `7ac2cbba` | After two fixes. |
| P158 | Cancellation never cuts a write short. | held: recorder | `8d0c16c2` | Pages. That reads are dropped was not checked. |
| P159 | A workload can do only what the policy lists, and a denied flush fails alone. | held: probe | `8d0c16c2` | After two fixes. The rights of three workloads on two caches were last tried at `7ac2cbba`. |
| P160 | An overload sheds all of one class of pages before any of the next. | not checked | | |

### What it found

| fault | now |
|---|---|
| `restore --replace` deleted a cache's keys, and then failed, since one shard's part of the quota was too small. | Fixed. Its author had found it too. |
| It did the same to two caches that fitted the memory limit only one at a time. 178 of 600 keys were not restored. | Fixed. |
| With every folder put back to before its last renewal, a volatile shard took the same epoch again, and refused running clients. | [Mended since](bugs/new-disks-repeat-a-volatile-epoch.md). |
| A volatile cache of one replica kept its servers from being drained or replaced, even dead ones. | Such caches had been removed meanwhile. |
| While a durable shard of 357 MiB moved to a server that a volatile cache had filled, 73 durable writes were refused. | Fixed. |
| One denied `flush_all noreply` made every write through its gateway `busy` for a minute. | Fixed. |
| After that fix it still did if an answer was lost, and up to 12 of 450 `noreply` increments did not run. | Fixed in `d154e32c`. All 450 then ran, in each of three runs. |

Two more things may surprise an operator. The backup of a cache that is at its quota is refused by that same cache, until the quota is raised.
And a delayed flush that is pending in an empty cache deletes what is restored into it, unless the restore has `--replace`.

One guess was wrong: that a full volatile cache would stop the repair of a durable one. It did not, in three tries.

### Tests that were changed

The changed test files were read, and are as strict as before, but for these three.

- `a_swamped_server_lets_under_one_call_in_a_thousand_time_out` ran on a real slice, and is now a simulation with the same bound. [Its page](bugs/a-swamped-server-lets-calls-time-out.md) has real figures, but no test repeats them.
- The protocol's fuzzer now lets a forging caller repeat an unsalted nonce in two of its own sessions. The sound caller and the server are checked as before, and real nonces also have a salt of 64 bits.
- `one_caches_methods_reach_no_shard_of_another` went with its mechanism. Rights are now checked against the shard's own cache, which `a_cluster_runs_on_credentials_*` tests.

## The first 142 promises, at `4610934`

These are the promises that the brief and the documents made at `98c567c`, in the words of the list that was made then. A document's limits do not weaken one.
Someone who did not write the code checked them, with every node as its own process on one machine. **55 of the 142 are broken**, as they are worded there.
One fix came after it, for [a flooded caller](bugs/a-slow-caller-does-nothing-but-refuse.md).

**Not all of this was run at `4610934`.** Another checker went through the whole list at `652b176`, 43 commits earlier. The recorder was then run again, and so were some probes of the store and the memcached gateway.
The column "again" says whether real processes of `4610934` were checked for a promise, if only in part: 72 were. Evidence after "*At `652b176`:*" was not repeated.
That includes all the probes of plain, attached, named and gRPC calls, though the scheduler, attached services and the gRPC gateway have changed since. The project's own tests were run in neither check.

| verdict | means | promises | again |
|---|---|---|---|
| held: recorder | The record was checked for it, and had no breach. That is no proof. | 27 | 27 |
| held: probe | A script of a checker's tried it on real processes. | 38 | 10 |
| held: case | The case that first showed it broken was run again on real processes, at `652b176`. Of those, 67 passed. The three of overload passed in 4 runs of 9. | 8 | 0 |
| held: test only | The project has the test that is named. It exists, and was not run here. | 13 | 0 |
| **broken** | The bug's page admits it, as an open bug or as the cost of a fix. | 35 | 23 |
| **broken**: a limit | The documents admit it, most of them in [their limits](../docs/promises.md). Neither check reproduced it. | 19 | 11 |
| **broken**: no page | Both checks found it, and no bug's page has it. | 1 | 1 |
| not checked |  | 1 | 0 |

### The record

The recorder ran its eleven profiles on a release build, with the new random seeds 433945, 774447 and 500190: 33 runs, 9,227,597 requests and 387 faults. No run was repeated.
**No saved write was lost, none ran twice or out of order, and no answer was wrong.** But 12 runs failed a check of time or of refusals.
Two runs went on side by side, each on eight CPUs of its own, while the machine's other 16 were busy with other work.

| check that failed | runs | how often | at worst | at `652b176` |
|---|---|---|---|---|
| No wait is over 50 ms (P1, P12, P69) | 8 | 306 of 4,637,526 requests | 73 ms, beyond the CPUs' stalls | 1,087 of 4,373,860; 173 ms |
| At most 4 writes in 1,000 time out in a flood (P5, P56) | 4 | 12 of 36 steps | 3.3% | 16 of 36; 4.5% |
| A flood leaves 80% of the best rate (P25, P56) | 1 | 1 of 36 steps | 71% | 5 of 36; 40% |
| With no fault, under 1% fail (P70) | 1 | 1 of 3 runs | 1.4% | 4 to 35% |

The earlier check had a more crowded machine, so the better figures do not show that the code is quicker.
One more check fails, and the recorder tolerates it: of 134,198 requests in long pipelines, 82,156 waited over 50 ms from when they were sent, and the longest 1.05 s.

### What has changed since `652b176`

- **Five known issues were closed.** [A new leader forgave a stall](bugs/a-new-leader-forgives-a-stall.md), which was tried again here (P50). These four were not: [full gRPC tables](bugs/open-grpc-calls-keep-full-tables.md),
  [a trusted shard that stayed stopped](bugs/a-trusted-shard-stays-stopped-in-a-move.md), [a power cut after a founding](bugs/a-power-cut-just-after-a-founding-stops-a-shard.md) and [an async method that turned slow](bugs/an-async-method-that-turns-slow-takes-every-core.md).
- **[The bugs](bugs/README.md) have 28 new pages, and 25 of them are of fixed ones.** Two of those had left saved writes only in `set-aside/`: [`trust` preferred a half-filled replica](bugs/trust-prefers-a-half-filled-replica.md) (P64),
  and [a second `trust` voided a snapshot](bugs/a-second-trust-voids-a-snapshot.md). The second's script no longer meets the moment that it needs, so it shows nothing either way.
- **Six known issues were opened**, which made [18](../docs/known-issues.md). One is a new find: [values that look like batches](bugs/values-that-look-like-batches-slow-the-search-after-damage.md). Five had been written down as limits:
  [an idle session](bugs/a-long-idle-session-is-refused.md), [a method that turns slow](bugs/method-that-turns-slow-takes-every-core.md), [a flood's growing neighbour](bugs/growing-neighbour-of-a-flood-loses-calls.md), [a long queue](bugs/callers-that-keep-a-long-queue-are-shed.md) and [a lasting overload](bugs/calls-wait-in-a-lasting-overload.md).
- **Five verdicts changed.** P52 held this time, with no fix. P113 is now held by the record. P80 is left with its limit, P119 has an open bug, and P126 is broken by the cost of a fix.
- **Some breaches that were reproduced here are in no known issue** at `4610934`. The worst is P64's: a forced `trust` of a replica that is behind leaves saved keys only in `set-aside/`. The others are those of P50, P91, P109 and P128.

### The list

| | promise | verdict | again | evidence |
|---|---|---|---|---|
| P1 | Every request ends with exactly one outcome within 50 ms: a response, an explicit busy refusal, or a timeout error. Nothing stays pending forever. | **broken** | yes | 306 of 4,637,526 timed requests took over 50 ms, 299 of them in a flood. The longest took 73, beyond its CPUs' stalls. None hung. [Bug](bugs/gateways-that-share-cpus-reply-late.md). What waits unread in a long pipeline has no limit, and took up to 1.05 s. |
| P2 | Each write carries a request ID and executes at most once, even across retries and server restarts. | **broken**: a limit | yes | Not in the record: no second run in 840,769 checks. A restored image of memory that is not told can run a plain write again. |
| P3 | A write counts as saved only after the client receives an acknowledgement. Saved writes are stored on 2 of 3 replicas and survive the crash of any one replica. | held: recorder | yes | No saved write was missing in 6.1 million checks. |
| P4 | A client's writes to one key apply in the order it sent them, and a read sees that client's own saved writes. | **broken** | yes | Not in the record. It takes two restored machines. [Bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). |
| P5 | Overloaded receivers refuse work instead of queueing it, so no admitted request waits more than 1 ms for a core. | **broken** | yes | In 12 of 36 steps of a flood over 4 writes in 1,000 timed out, and 3.3% at worst. The servers' own figure for the wait held. [Bug](bugs/flood-on-shared-cpus-times-out.md). [Bug](bugs/a-large-request-starts-late-in-an-attached-service.md). |
| P6 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. A node that comes back with an old or empty disk catches up before it votes or answers. | **broken** | yes | Not in the record. It takes two restored machines. [Bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). |
| P7 | "average CPU use near 70% and link use near 60%, with 99.9th-percentile shard latency under 2 ms" | **broken**: a limit | no | The README says "close, and not met". Not measured here. |
| P8 | "Senders transmit only a small unscheduled prefix. After that, each receiver grants bytes to senders, and it ranks them by how soon the destination service's workers can run the request, not by message size." | held: test only | no | `cpu_grants_by_start_and_size_grants_by_size` |
| P9 | Incast: when "500 senders start toward one shard within 20 µs", their prefixes do not overflow its buffers. | held: test only | no | `an_incast_drops_packets_only_without_grants_or_with_a_full_prefix` |
| P10 | Stale busyness: senders do not herd onto receivers that "all advertise idle at once". | not checked | no | Only the simulator's workload shows it, and that was not run. |
| P11 | Lost grants and crashes: when "a receiver dies mid-message", senders neither stall nor "run the same write twice". | held: recorder | yes | Profile `large`: none hung or ran twice. *At `652b176`:* Nor did calls of up to 4 MiB to servers that were killed. |
| P12 | A call ends exactly once within 50 ms, also if its server dies in mid-message or its own host stops. By default a read has 20 ms, a store write 22 and a gateway's request 40. | **broken** | yes | As P1. [Bug](bugs/gateways-that-share-cpus-reply-late.md). |
| P13 | A page gives each call one outcome, wakes its task once, and gives its calls up when dropped. | held: probe | no | *At `652b176`:* Each call of pages of 60 was named once under faults. Waking and dropping: `a_page_names_each_call_once_and_misses_no_wake_up` |
| P14 | Messages of 0 bytes to 4 MiB and 64 KiB arrive whole and unchanged, at MTU 1500 and 9000, on IPv4 and IPv6, through loss, repeats and reordering. | held: probe | yes | Values were whole in the record, through loss, repeats and reordering. *At `652b176`:* Up to the largest size, on IPv4 at MTU 1500 and IPv6 at 9000. |
| P15 | A method declared a write runs at most once. `Response` means that it ran, and `Busy` that it never will. | **broken**: a limit | no | *At `652b176`:* No probe had a second run, or a run after `Busy`. The exception is P2's. |
| P16 | A burst that can be served by its deadline is served; what must wait does so at its sender, and prompt calls pass it. | **broken** | no | *At `652b176`:* The probe's three sizes of burst were whole. [Bug](bugs/servable-bursts-have-holes.md). |
| P17 | A server says `Busy` when a deadline cannot be met, and at once in a lasting overload. | **broken** | no | [Bug](bugs/a-hopeless-call-is-refused-late.md). [Bug](bugs/overload-ends-in-timeouts.md). [Bug](bugs/cheap-calls-are-refused-after-slow-ones.md). [Bug](bugs/calls-wait-in-a-lasting-overload.md). *At `652b176`:* A hopeless burst was refused only after 18 ms of its 20. |
| P18 | Past capacity the lowest pages are shed and the rest served. A flood sheds no neighbour's call, the top rank is never shed, a silent server gets only pings, and cheating gains nothing. | **broken** | no | *At `652b176`:* Past capacity 23 to 26 large pages a second were whole, where 60 were below it. A flood's neighbour lost none of 8,999 calls. [Bug](bugs/few-large-pages-are-whole-in-an-overload.md). [Bug](bugs/growing-neighbour-of-a-flood-loses-calls.md). |
| P19 | A hot key delays only its own service. | held: test only | no | `a_hot_key_hurts_no_other_service` |
| P20 | A stall costs about the calls that arrived in it, and they are answered. Hedges use only spare capacity. | held: probe | no | *At `652b176`:* All 17,991 calls were answered through 20 stalls of 8 ms. Hedges: `a_hedge_runs_on_spare_capacity_and_is_ignored_without_it` |
| P21 | The defaults work up to a round trip of 2 ms, and a caller's settings need not be its server's. | held: test only | no | `at_a_round_trip_of_2_ms_nothing_is_refused_or_probed`, `a_caller_and_a_server_with_different_settings_lose_nothing`. The kernel could not add a delay. |
| P22 | Dropping a call frees what it held, and a dead sender's credit expires. | held: probe | no | *At `652b176`:* As P117 and P30. |
| P23 | Grants go first to what can start soonest, and prefixes shrink as the queue grows. | held: test only | no | `a_grant_waits_until_a_core_is_about_to_be_free`, `the_prefix_shrinks_with_the_queue_and_recovers` |
| P24 | A deadline longer than the default is honoured, up to a minute. | held: probe | no | *At `652b176`:* Handlers of 3 s were answered under a timeout of a minute. |
| P25 | Past capacity there is no collapse. | **broken** | yes | In 1 of 36 steps under 80% of the best rate was saved: 71%. [Bug](bugs/flood-on-shared-cpus-times-out.md). [Bug](bugs/few-large-pages-are-whole-in-an-overload.md). |
| P26 | It needs only UDP sockets and no privilege. The direct path is used only if asked for, puts the same bytes on the wire, never falls back, and is detached however the process ends. | held: probe | no | *At `652b176`:* A cluster ran without privilege. The direct path only by `on_the_direct_path_noise_draws_nothing_*` |
| P27 | No handler starts over 1 ms after its request arrived. | **broken** | yes | The servers' own figure held. [Bug](bugs/a-large-request-starts-late-in-an-attached-service.md). *At `652b176`:* Of 120 large requests to an attached service 68 started late, by up to 21 ms; linked in, none. |
| P28 | Each service gets its share of the cores, and idle ones are lent. | held: probe | no | *At `652b176`:* A neighbour of a flood kept its cores. Lending: `idle_cores_are_lent_unless_they_are_fixed` |
| P29 | Long handlers cannot take the cores that a neighbour is guaranteed. | **broken** | no | The first calls of a method that turns slow still can. [Bug](bugs/method-that-turns-slow-takes-every-core.md). [The fix for async methods](bugs/an-async-method-that-turns-slow-takes-every-core.md) was not tried here. *At `652b176`:* Beside handlers that were always long, the neighbour lost no call. |
| P30 | A call that is given up leaves the queue. | held: probe | no | *At `652b176`:* Of about 20,000 queued writes that were dropped after 1 ms, 478 ran. |
| P31 | Any core carries on a stalled one's sockets, queues and timers. No lock is held across a system call or a handler. | **broken**: a limit | no | A core that stalls in a lane's lock holds up that lane's sessions. [Bug](bugs/stalled-lane-holds-up-deadlines.md). |
| P32 | A waiting handler holds no core, a panic fails only its own call, and an idle host uses under 5% of a core. | held: probe | no | *At `652b176`:* Panics failed only their own calls, and an idle host used 1% of a core. |
| P33 | An attached service that crashes, hangs, spins or scribbles fails only its own calls, with no wrong answer or second run, and its cores are taken back. | held: probe | no | *At `652b176`:* Killed, frozen and spinning services gave no wrong answer or second run, and a spinner's neighbour lost no call. Scribbling: `an_attached_service_scribbles_over_its_memory` |
| P34 | Its queue feeds the grants and the 1 ms limit as a linked one's does. | **broken** | no | *At `652b176`:* As P27. [Bug](bugs/a-large-request-starts-late-in-an-attached-service.md). |
| P35 | Only a permitted user can attach under a name. It sees no other service's messages, and never the secret. | held: probe | no | *At `652b176`:* Another user was refused, and the secret was not in the service's memory. |
| P36 | A new version takes over with no failed call, the last started has the name, and services attach again when their host restarts. | held: probe | no | *At `652b176`:* 17 new versions failed none of 15,060 calls, and services attached again after 8 restarts of their hosts. |
| P37 | A hung service is detached after 1 s, and its calls hold a bounded amount of the host's memory. | held: probe | no | [The count of a hang has changed](bugs/a-late-handler-detaches-its-service.md), and was not tried here. *At `652b176`:* A spinning service was detached, and had exited 2.2 s after its caller began. The 1 s itself was not timed. Memory: `a_service_that_calls_and_never_listens_is_cut_off` |
| P38 | Services and clients can be written in C, as `oncue.h` says. | held: probe | no | *At `652b176`:* 12,000 calls from C to C were right while the service was replaced again and again. |
| P39 | A write executes at most once across retries, leaders and restarts, and a retry gets the first result. | held: recorder | yes | No second run. A retry's result: see P79. |
| P40 | An acknowledged write is flushed on two of three. It survives the loss of any one, a power cut of all, and both together. | held: recorder | yes | With power cuts that drop what was not flushed. In all 33 runs, two or more servers each gave every key's last value. |
| P41 | A client's writes to a key apply in the order sent, also when pipelined. One that timed out applies before its successor, or never. | held: recorder | yes | 1.6 million checks of order. |
| P42 | A read sees its client's saved writes and never goes backwards, on any replica. | **broken** | yes | Not in the record. It takes two restored machines. [Bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). A session that has long been idle is refused, which is no wrong answer. [Bug](bugs/a-long-idle-session-is-refused.md). |
| P43 | A token passes that on to another client. A linearizable read sees every write acknowledged before it began. | **broken** | yes | Not in the record. It takes two restored machines. [Bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). |
| P44 | Others' writes are missed only briefly: a replica that is cut off answers for under a second more. | **broken**: a limit | yes | No stale read in 2.3 million checks. A replica that was cut off, or [behind a queue of 5 s](bugs/a-queue-keeps-old-values-readable.md), gave its last answer after 0.5 s. But two replaced or restored servers serve old values until one that knows better speaks. |
| P45 | `Busy` on a write means that it never runs. | held: recorder | yes | No refused write ran. |
| P46 | A node with an old, empty or corrupt disk catches up before it votes or answers, and its first answer shows all that was saved before it started. | **broken** | yes | Not in the record. It takes two restored machines. [Bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). |
| P47 | Data of another cluster or an earlier epoch is never served and changes nothing. Empty disks become a shard only by `cluster found`. | **broken**: a limit | no | *At `652b176`:* The cases all passed. An overruled pair that never stopped serves its old epoch until it is told. |
| P48 | Data that is given up is always set aside, for a week, and `shard export` prints it. | **broken** | yes | A probe exported all 20 writes that were given up. An export of a damaged folder failed and said why, also after a start. But a leaver's copy goes at the next scrub once all replicas have its writes, and not after a week. [Bug](bugs/a-last-copy-is-deleted-or-cannot-be-read.md). |
| P49 | Keys have 1 to 250 bytes and values up to 1 MiB, and the operations and replies are memcached's. Nothing is evicted. | held: recorder | yes | Every reply fitted a model of memcached. |
| P50 | Values expire on the log's time, up to about 40 ms late, whatever any wall clock says. | **broken** | yes | The record held. Values went up to 43 ms late with no fault, 46 when a server was killed, and 0.3 s under random faults. Three cases of an outage that a replica outlives passed. But when all three restarted after 6 s, a value went 8.7 s late. The page also admits that a fast clock makes one go early. [Bug](bugs/a-new-leader-forgives-a-stall.md). |
| P51 | Every queue has the bound that is listed, and counts what it turns away. | held: test only | no | `crates/store/tests/broken_client.rs` |
| P52 | Writes resume within 200 ms of a leader's death. | held: recorder | yes | All 15 kept it, and the longest outage was 103 ms. *At `652b176`:* Once in 15, writes failed for 225 ms, while a compiler was using the same CPUs. No fix was made for that. |
| P53 | In a split, the side with two replicas goes on; a deaf leader holds up writes for about half a second; the third catches up by itself. | held: recorder | yes | No shard stopped for over 0.43 s. |
| P54 | A server that restarts or crashes beside a dead one stops no shard. | **broken** | yes | One at a time, it held. Two that restarted together were still stopped after 20 s. [Bug](bugs/restarted-pair-makes-a-second-shard.md). |
| P55 | After a power cut of all, a shard goes on two to five seconds after its third replica is back, even if one has lost its disk. | **broken** | yes | It held in the record's 9 power cuts, and took 2.2 s in a probe. With a dead server that holds none of the shard, it was still stopped after 60 s. [Bug](bugs/silent-witnesses-are-given-up.md). |
| P56 | An overload, a slow disk or a slow follower leaves 80% of the writes that can be saved, and causes no election. The rest are `Busy`, but for 4 in 1,000. | **broken** | yes | As P5 and P25. The record had no election in 36 steps. [Bug](bugs/flood-on-shared-cpus-times-out.md). |
| P57 | Reads move off a dead or slow replica. | held: recorder | yes | For a dead or paused one. |
| P58 | A replica catches up, however large and busy its shard. | held: recorder | yes | For small shards. Large ones only by `a_large_busy_shard_catches_up`. *At `652b176`:* A case with a slow link passed. |
| P59 | Flushes, snapshots and catch-up stay off the polling cores, and disk and memory stay bounded. | held: case | no | *At `652b176`:* For the disk. Memory and threads were not checked. |
| P60 | Rot in a running server's files is found and mended within an hour. | held: probe | yes | A flipped byte, a cut file, a deleted one and [a block of zeros](bugs/the-scrub-takes-zeroed-copies-for-room.md) were found and mended, with a scrub every 1 or 2 s. |
| P61 | Rot in a log destroys none of the sound writes after it. | held: case | no | *At `652b176`:* All 199 values after the rot were kept. |
| P62 | A full disk or memory refuses writes and loses nothing. With one full disk writes go on, and with two, reads. | held: recorder | yes | One and two full disks, and a full memory. |
| P63 | With one slow disk the lead moves away and writes go on. | held: recorder | yes | For a blocked disk. At the memory limit a probe's writes went on 8 s after a disk hung and keys were deleted; [they are refused for the first 5 s](bugs/one-bad-disk-at-the-memory-limit-stops-writes.md). |
| P64 | A shard that cannot safely go on says why, and `shard trust --force` lets it, but never from a replica that is behind. | **broken** | yes | Four cases that once failed now pass, with the right replica named. But beside a damaged log, `trust --force` accepted a replica with 68 keys while one with 1,499 answered, in 2 runs of 2. It said so, and set the other aside; 1,432 of 1,500 saved keys were then misses. [Bug](bugs/trust-prefers-a-half-filled-replica.md). |
| P65 | A key costs at most 100 bytes of overhead. | held: probe | no | *At `652b176`:* 88 bytes a key, from 400,000 to 800,000 keys. |
| P66 | A reply to a write means that it is saved and ran once; `busy`, that it never runs; `timeout`, that it may have. The connection stays usable. | **broken**: a limit | yes | Not in the record. What an overruled or replaced pair answers with `STORED` may later be set aside. |
| P67 | To each key, a pipeline behaves as if each request had waited for the one before. | held: recorder | yes | Pipelines of every command. |
| P68 | Connections to one gateway see each other's saved writes. Writes and `gat` act on the latest value. | **broken** | yes | Not in the record. It takes two restored machines. [Bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). |
| P69 | A request has 40 ms from when it is read, and a pipeline of up to 32 requests and 32 KiB has all its replies within one timeout. | **broken** | yes | As P1. [Bug](bugs/gateways-that-share-cpus-reply-late.md). |
| P70 | A pipeline of any length can succeed. | **broken** | yes | Long pipelines succeeded. But the recorder allows 1% to fail with no fault, and in 1 run of 3, 1.4% did. [Bug](bugs/gates-close-on-servers-that-wait-for-cpus.md). |
| P71 | A dead shard fails only its own requests, however they are pipelined. | held: probe | no | *At `652b176`:* No request for a live shard failed, in pipelines of up to 2,000. On crowded CPUs some were refused. |
| P72 | A failed shard never shows as a miss. | **broken** | yes | Not in the record. It takes two restored machines. [Bug](bugs/restored-images-pass-once-their-fork-is-forgotten.md). |
| P73 | `gat` and the meta commands mean what memcached's do, and exactly one client wins each lease. | **broken**: a limit | yes | The record and a probe of stale values under faults found no second winner. A winner that times out leaves none. [The fix for a version of zero](bugs/a-version-of-zero-stores-a-stale-value.md) was not tried here. |
| P74 | The replies are the same however TCP cuts the requests. | held: recorder | yes | Requests were cut at random. |
| P75 | `stats` counts the failures that `noreply` hides, and `q` hides none. | held: probe | yes | 20 hidden failures were counted, and `q` hid none. |
| P76 | Bad requests get memcached's first error line, HTTP and the binary protocol are cut off, and the listed limits are enforced. | held: probe | yes | 29 bad requests got memcached's line, and HTTP and the binary protocol were cut off. |
| P77 | A gateway's clients take bounded memory. | held: case | no | *At `652b176`:* Long lines and idle connections stayed within the limit. |
| P78 | Shards move under load with every promise kept. A wrong map or a confused steward costs only time. | **broken**: a limit | yes | Not in the record, nor in P79's probe. The exception is P86's. |
| P79 | A newcomer is filled before it replaces a healthy replica, and the saved results of writes move too. | held: probe | yes | Every shard left all its servers twice, with 40% of replies lost, and 1,774 increments were exact. The filling: `a_shard_goes_on_when_a_stayer_dies_while_its_newcomer_is_filled` |
| P80 | An interrupted move finishes or rolls back. | **broken**: a limit | yes | Not in the record. A shard that loses two of a move's four servers may stop until it is trusted. [The fix for one that then stayed stopped](bugs/a-trusted-shard-stays-stopped-in-a-move.md) was not tried here. |
| P81 | A shard's replicas are in different failure domains. | held: probe | yes | 50 shards on racks of 4, 2 and 1 servers, and [a move that was called off](bugs/a-called-off-move-leaves-two-replicas-in-a-domain.md). |
| P82 | A server that is gone, or stays unready, has its shards copied again unasked; but not if many are silent. | held: recorder | yes | A probe adds a server that stayed unready. *At `652b176`:* With two silent of six, nothing moved. |
| P83 | A server whose flush fails exits, with status 1. | held: recorder | yes | Three failed disks. |
| P84 | No move takes a server to its memory limit, or to a full disk. | held: probe | yes | A drain stopped short of a memory limit, and said why. A full disk was not tried. |
| P85 | `can-stop` fails if stopping the server would stop a shard. | **broken**: a limit | yes | The record held. Of three that asked at once at most one passed, and it failed when the other two were cut from each other, [also in one direction](bugs/can-stop-misses-a-cut-in-one-direction.md). But a replica that is cut off seems ready for under a second. |
| P86 | A shard's former servers never make a second one, whatever their disks hold. | **broken**: a limit | no | *At `652b176`:* The cases passed. An old map with no witness still allows it. |
| P87 | `/ready` fails on a server that lacks its replicas, and `/healthz` only if a restart would help. | held: probe | yes | Old and empty disks with etcd frozen, and a full disk, failed `/ready` and passed `/healthz`. |
| P88 | With etcd down or frozen, calls, elections and one server's restart go on. | **broken**: a limit | yes | The record held. A moving shard waits for etcd if a replica that stays restarts. |
| P89 | An etcd that comes back empty is given the map again by a steward. | held: recorder | yes | Profile `fleet`. |
| P90 | No machine's work grows with the fleet's calls, and nothing central is on a call's path. | held: probe | no | *At `652b176`:* etcd had 3 messages in 10 s, both idle and under 14,520 writes. |
| P91 | Another wire version, disk format or server's folder gets a clear error, and nothing is changed. | **broken** | yes | Another wire version and another's folder got clear errors, and no byte changed. The folder was also refused with a bit flipped in its log's first batch, or with no file `owner`. With both, another server took it, and its owner was refused. [Bug](bugs/one-flipped-bit-gives-a-folder-away.md). The format only by `a_folder_of_another_format_is_an_error_and_is_left_alone` |
| P92 | A rolling restart, gated on `can-stop` and `/ready`, fails no read. | held: recorder | yes | Six rolling restarts. |
| P93 | A `cluster` command changes the map once, and may be ended or run again. | held: probe | yes | A drain was killed and run twice more, and a removal was run twice. |
| P94 | Adding, draining and killing a named service's replicas fails no read, and needs no restart. | **broken**: a limit | no | *At `652b176`:* No read failed in the probe, with CPUs to spare. One can, if many of its eight replicas die unnoticed or all decline. [Bug](bugs/declines-use-up-a-calls-attempts.md). |
| P95 | While etcd or DNS is down, or the file is broken, calls go on with what was last known. | held: probe | no | *At `652b176`:* No read failed with etcd emptied, or the file broken or deleted. DNS only by `a_dns_name_of_many_addresses_*` |
| P96 | Changes reach callers in the times listed, and a caller never mixes two divisions into shards. | held: probe | no | *At `652b176`:* No call reached a wrong shard in four changes of the division, and a new file was used within 1.5 s. |
| P97 | Generated unary tonic code keeps its metadata, statuses, interceptors and messages of 4 MiB. | held: probe | no | *At `652b176`:* Metadata, and messages of 4 MiB. The rest only by `a_status_keeps_*`; `cargo xtask interop` was not run. |
| P98 | gRPC deadlines are kept, and reach nested calls. | held: test only | no | `a_call_has_the_shortest_timeout_that_was_set`, `a_nested_call_has_its_parents_rank_*`. [The fix for `adopt`](bugs/adopt-drops-a-chosen-timeout.md) was not tried here. |
| P99 | A gRPC method runs at most once unless listed as a read, and each status that oncue makes says truly whether it ran. | **broken** | no | [Bug](bugs/unavailable-after-a-nested-message-is-passed-on.md). [Bug](bugs/a-begun-grpc-response-is-lost-with-its-connection.md). Both are narrower now; their fixes were not tried here. *At `652b176`:* The probe had no second run or false status. |
| P100 | A nested refusal becomes `Busy` only where its handler says that it has changed nothing. | held: test only | no | `a_nested_refusal_is_a_refusal_only_*` |
| P101 | Handlers can use tokio, and hold no core while they wait. | held: probe | no | *At `652b176`:* Hundreds of handlers slept in tokio on two cores, beside prompt calls. |
| P102 | The gRPC gateway's clients take bounded memory. | **broken**: a limit | no | Responses on their way and each connection's buffers are not counted. [Bug](bugs/grpc-tables-pass-the-limit.md). *At `652b176`:* The case passed. |
| P103 | It forwards only the services that it is given, lets in only its authority's clients if asked, and drains on SIGTERM. | **broken** | yes | A client with another authority's certificate, or none, was turned away. A stop now waits for slow readers, but a gateway that is killed first loses their outcomes. [Bug](bugs/a-begun-grpc-response-is-lost-with-its-connection.md). *At `652b176`:* Other services were turned away, and 21 drains cut off no write that had run. |
| P104 | One line gives a host `/metrics`, `/ready` and a drain on SIGTERM. No call waits for a log line. | held: probe | no | *At `652b176`:* For the drain. The rest only by `an_operated_host_*` |
| P105 | A missing or wrong secret does not look like a dead server. | **broken**: a limit | yes | The probe told them apart. Behind a firewall that drops TCP they look alike. |
| P106 | A clean start logs no warning. | held: recorder | yes | All 33 starts. |
| P107 | A host that was built without optimisation says so, once. | held: probe | no | *At `652b176`:* One line, for 100 failed calls. |
| P108 | Every datagram is encrypted. Whoever lacks the secret can neither read nor alter a message. | held: recorder | yes | No key showed in a datagram. Changes only by `any_changed_bit_or_length_is_rejected` |
| P109 | Beyond loopback, etcd is reached only with TLS and a login. A secret, key or password that others may read is refused. | **broken**: no page | yes | A plain etcd and an open secret were refused. But the gRPC gateway starts with a TLS key that anyone may read. The documents promise this only of the secret and of etcd's files. |
| P110 | A stranger's datagram runs no handler, takes no state and draws no reply. | held: recorder | yes | Noise drew no reply. |
| P111 | A recording never runs a write again, and no nonce repeats. | **broken**: a limit | yes | Replays ran nothing twice. The exception is P2's. |
| P112 | A restored memory image exits when the hypervisor tells of it. | held: test only | no | `a_restored_host_exits_*` |
| P113 | Rotating the secret fails no call, and shuts the old one out. | held: recorder | yes | All three rotations failed no call. *At `652b176`:* A probe's four failed none of 42,664 calls, and the old secret was shut out. |
| P114 | A broken peer cannot crash a host or starve its other peers, and holds at most half of any table. | **broken**: a limit | no | *At `652b176`:* A well-formed lie in Raft can lose data. The rest only by `crates/proto/tests/protocol/broken_peers.rs` |
| P115 | The gateways and HTTP listen on loopback unless told otherwise. | held: probe | yes | Both gateways and HTTP listened on loopback. |
| P116 | `Page::until` waits until every call has ended or its deadline has come. | held: probe | no | *At `652b176`:* 300 pages with a deadline of 5 ms stood within 5.4. |
| P117 | A sender that dies holds up no other. | held: probe | no | *At `652b176`:* Beside 18 senders of 4 MB that were killed or frozen, all 10,100 calls were answered. |
| P118 | A caller believes a cutoff for 250 ms. | held: test only | no | `a_cutoff_that_has_expired_never_comes_back` |
| P119 | Callers that wait for their answers and keep a server full are not shed. | **broken** | no | [Bug](bugs/callers-that-keep-a-long-queue-are-shed.md). [Bug](bugs/stall-sheds-closed-loop-for-ever.md). *At `652b176`:* 32 such callers were shed for up to 0.4 s in 4 of 11 runs that had one stall. With none they were in 2 of 4, for seconds, while a hypervisor took 4 to 6% of the time. |
| P120 | In a drain, the requests that have started get up to 10 s to finish. | held: probe | no | *At `652b176`:* Handlers of 1.5 s finished through 9 drains. See also `a_drain_waits_for_a_write_that_has_started_although_its_caller_does_not` |
| P121 | An attached service's code is the same as a linked one's but for one line, and an old version exits with success once its last request is answered. | held: probe | no | *At `652b176`:* One service ran both ways, and every old version exited with success. |
| P122 | Hostile attached code can cost its host only time, such as a core for 10 ms a turn. | held: case | no | *At `652b176`:* A hostile service froze no core, and 500 dead ones stopped no server. |
| P123 | The store's promises hold through late packets, while at most one of a shard's three disks is bad at a time. | held: recorder | yes | Late and replayed datagrams. |
| P124 | If both disks that hold a write are empty, damaged or seen to be old, the shard stops, and does not answer wrongly. | held: case | no | *At `652b176`:* Rot, and old and empty disks, gave refusals and no wrong answer. |
| P125 | A value's version rises with every value stored in the shard, and `cas` stores only if the key's version is still the one given. | **broken**: a limit | yes | The record held. A restored leader repeats versions, and after a large loss it rests on chance. [Bug](bugs/versions-repeat-when-the-log-goes-back.md). *At `652b176`:* Both cases held. |
| P126 | A server's disk needs two and a half times the data, and 300 MiB. | **broken** | no | It now needs 1 MiB more for each replica. Not measured. [Bug](bugs/snapshots-history-counts-as-waste.md). *At `652b176`:* 294 MiB for 192 MB of data. What is set aside comes on top. |
| P127 | At the memory limit, reads, deletes, touches and flushes still run. | held: case | no | *At `652b176`:* All deletes ran at the limit, also behind sets. |
| P128 | A server's HTTP port has at most 64 connections. | **broken** | yes | Of 600 connections 64 were kept, but 128 were open for a moment. [Bug](bugs/http-clients-take-every-file.md). |
| P129 | A dead shard delays a long pipeline by a timeout for each 32 KiB. | held: case | no | *At `652b176`:* It is now one timeout in all. |
| P130 | The gateway skips the value of a rejected `set`. | **broken** | no | *At `652b176`:* No part of 7 rejected values ran. But where the value's end is in doubt, the gateway closes the connection instead. [Bug](bugs/rejected-set-runs-its-value.md). |
| P131 | Losing the map, etcd or a steward loses no write. | held: recorder | yes | etcd was frozen, killed and emptied. *At `652b176`:* A case adds a lost file, and P132 the stewards. |
| P132 | Any one steward is enough. | held: probe | no | *At `652b176`:* Drains ended with one steward killed, and then another frozen. Two at once were not tried. |
| P133 | Servers and clients follow the map as it changes. | held: recorder | yes | Profiles `fleet` and `chaos`. *At `652b176`:* A case with an etcd that went back passed. |
| P134 | A cache may be added by hand, with a higher version, a restart and `cluster found`. Servers restart one at a time, gated on `can-stop` and `/ready`. | held: case | no | *At `652b176`:* The cache was added. |
| P135 | `cluster drain` moves all of a server's replicas away. | held: recorder | yes | Profile `fleet`, and the probes of P79 and P93. Just after `use-etcd`, a drain [waits until a steward has restarted](bugs/a-map-has-two-homes-after-use-etcd.md). |
| P136 | A shard that has no listed host left keeps its last ones, unless they are now listed for other shards. | held: test only | no | `a_shard_keeps_its_last_replicas_unless_they_now_serve_others` |
| P137 | A host is announced for as long as its announcement is kept, and announces itself again within 3 s if etcd comes back empty. | held: test only | no | `a_host_that_replaces_its_announcement_stays_listed`, `a_host_announces_itself_again_when_etcd_is_emptied_of_its_keys` |
| P138 | When the number of shards changes, a caller moves to the new division once the old has more gaps. | held: probe | no | *At `652b176`:* Four changes failed none of 19,574 reads. |
| P139 | A gRPC call of no such service or method is `UNIMPLEMENTED`, and has not run. | **broken** | no | *At `652b176`:* None ran, and with all replicas well each was `UNIMPLEMENTED`. While one is silent, an unknown method is `UNAVAILABLE`. [Bug](bugs/declines-use-up-a-calls-attempts.md). |
| P140 | Each call of a tonic page keeps its own timeout. | held: test only | no | `each_call_of_a_page_ends_in_its_own_time` |
| P141 | A server takes in 64 MiB of one machine's requests on each lane. | **broken** | no | *At `652b176`:* It is now 32 MiB for each service. Not measured. [Bug](bugs/hung-service-fails-its-neighbours.md). |
| P142 | A gRPC client that stops taking its responses is cut off after 20 to 40 s. | **broken** | no | *At `652b176`:* It took 41 and 42 s, and the documents now allow more. [Bug](bugs/slow-grpc-reader-loses-its-outcomes.md). |
