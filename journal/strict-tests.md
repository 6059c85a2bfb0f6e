# Tests that had been loosened

A review of `98c567c` found 21 tests that asked less than they once had. Each was put back and run. If it passed, it stayed. If it failed, the old form is now
the marked test of an open bug, unless it asked for something that no document promised and that a sound system need not do. [Those are argued below](#the-old-tests-that-were-wrong).

| | test | what it had become | what it is now |
|---|---|---|---|
| 1 | the fault tests' 50 ms and 200 ms | printed, and not asserted | **Asserted** on real processes by four tests named `*_keep_to_the_promised_times`, for quiet CPUs. They have the shipped timeouts and `core_wait_max`, and go through a gateway too. CI asserts both on a simulated clock, in `a_receiver_that_dies_in_mid_message_costs_a_timeout` and `writes_resume_within_200_ms_*`. The other tests keep their long limits, since they run on a loaded machine. |
| 2 | a shard with full cores | 50 µs a write, and 200 was ignored | **Restored** earlier, as `so_does_one_whose_cores_are_very_slow`. |
| 3 | what a burst has beyond its deadline | refused in 17,600 µs, not 100 | **Fails**, and is marked: [a hopeless call is refused late](bugs/a-hopeless-call-is-refused-late.md). |
| 4 | a lasting overload | judged after a second, at 80% and 99% | **Restored**, by a fix: [calls waited in a lasting overload](bugs/calls-wait-in-a-lasting-overload.md). |
| 5 | `all_callers_shed_*` | 95% of the high calls, and timeouts passed for refusals | **Restored**: every high call is answered, and every low one refused. |
| 6 | the hot key | down to 0.998 | **Restored**: 0.999 in every run, with its stalls. The longer runs stay. |
| 7 | hard bursts | an eighth of the rounds may have holes, not a tenth | **Fails** at a tenth, with 47 of 408. `every_burst_that_could_be_served_is_whole` allows none, and is the test of [that bug](bugs/servable-bursts-have-holes.md). |
| 8 | a hopeless request | 1,500 bytes, and a wait of 25 ms | **Restored**, [by a fix](bugs/a-hopeless-call-is-refused-late.md): 1,000 bytes, for 1.5 ms and for 25. |
| 9 | a rolled-back pair | the third's last packets died first | **Restored**: the pause is gone. |
| 10 | a choice after the map was set back | needs a second choice | **The old test was wrong.** |
| 11 | calls to a lost server | one timeout in all | **Restored**: 12 timeouts in each outage. The old test's load was wrong, so new hosts make those that it cannot. |
| 12 | six services on a core | waits for 100 probes, not 1,000 | **The old test was wrong.** |
| 13 | `a_caller_gains_nothing_*` | one layout was held only to its control | **Restored**: each is held to both. |
| 14 | the command's tests, the fault tests and the black box | one shard a server | **Restored**: the default of ten. [See below](#thirty-shards). |
| 15 | the direct path's port, once its host has stopped | tried for 120 s | **Restored**: the first datagram arrives. The test has its own process, so no other test's child holds the program. |
| 16 | a hedge | a set wait, and no retries | **Restored**: 30 ms of another caller's load, with retries. One detail was wrong. |
| 17 | the model | limits on elections, and two weaker rules only in ignored tests | **Restored in part.** CI searches the founding with a twin with no limit on elections, and shows that `RosterIsNotSaved` is unsafe, for four more minutes of CPU time. The other two limited searches came later than the unlimited model, so they loosened nothing. Without limits, the one with clients is among the ignored tests, and the fork has never ended. `LateCallIsObeyed` stays there too: its search had not ended after four minutes of CPU time. |
| 18 | a deaf leader | 550 ms, not 200 | **The old limit was wrong.** CI now asserts the 550 ms on a simulated clock, in `writes_resume_within_550_ms_of_a_leader_going_deaf`. |
| | a steward mends etcd | the black box did it after 15 s | **Restored**: unless a server has restarted since the loss, a steward must, in 12 s. CI asserts its ten seconds on a simulated clock, in `a_steward_with_nothing_to_do_looks_*`. |
| 19 | hoarders at a gateway | 8 gets, and memory back in the end | **Restored**: 20, and at once, [by a fix](bugs/a-closed-connection-still-holds-memory.md). The hoarders also came in turn. Together they failed at times, until [another fix](bugs/values-on-their-way-pass-a-gateways-pool.md). |
| 20 | granted bytes | 384 and 768 KiB | **Restored**: 128 and 512 KiB. |
| | a page of 300 responses | 330 µs, not 70 | **The old limit was wrong.** |
| 21 | an attached service's wait; the simulation's operator | 10 ms on small machines; looks for a second | **The old tests were wrong.** |

## The old tests that were wrong

- **10.** Two replicas meet a third with a higher epoch that their map lacks. Either it was chosen before them and the map was then set back, or it was chosen after them and they were overruled.
  Epochs hold no time, so both pasts leave the same disks and messages. The old test had the pair go on. In the second past that saves writes which are then given up, and
  `an_overruled_pair_stops_for_good_once_one_of_them_hears_of_the_later_epoch` forbids it. No rule passes both. The test still checks that nothing is set aside, and that one more choice starts the shard.
- **11.** It waited for 12 more timeouts after each fault. But a server that is known to be silent is sent only pings, and calls to it are `Busy`, which tells their caller more. That is a promise.
  A test that began to count after the calls in flight had timed out would wait for ever. A new host knows of no silence, so its calls are sent, and do time out.
- **12.** The probes are not what it checks. They only show that the calls have reached a core that is held. A caller now sends a silent server a bounded number, by the same promise, so 1,000 never come:
  put back, it gave up after 120 s. What it asserts of the order of the calls has not changed.
- **16.** The old test emptied the queue just before the read, and still wanted the hedge to be ignored, for the load that was past. An empty queue is spare capacity, and the promise lets a hedge run there.
  So the queue now lasts, and the test also checks that the hedge runs if it does not.
- **18.** The 200 ms are promised for a leader's death. A deaf leader's heartbeats keep its followers from voting, so it has to step down by itself, and an election comes after that.
  To fit both into 200 ms it would have to step down after about 80 ms without answers, which an ordinary stall of its own core or link would cause. In simulation the longest of 50 runs took 524 ms.
- **20.** The page's responses are 337 KB, which take about a quarter of a millisecond at 10 Gbit/s. The old 70 µs passed only while a server did not pace them to its link, since the test's wire has no rate.
- **21.** On fewer than four CPUs the rig sets `core_wait_max` to 10 ms, and the promise is of that setting. On any larger machine the test still asserts 1 ms, which load cannot break, since a late request is deferred.
  The simulation's operator asserts nothing. It plays a person who forces a shard that says it has stopped. One look raced with the replicas' saying so, and then nobody came. It still forces no shard that has a log entry.

## Thirty shards

The default number of shards found no bug. The tests that count replicas now count ten times as many. In the store's fault tests every shard has a list and a register,
and the first three have eight of each, and the numbers, as they had when they were the only ones. Each of those three gets 32% of the drawn keys, where it got a third.
Drawn evenly it got 16% of the lists' load, so calls met less often. One more client writes to the other shards in turn, so that no wait is left to chance.

**Progress is counted differently.** A test used to wait for 30 saved writes at each of three shards, one shard after the other. With thirty shards that is a hundred times as many writes, and a test of 6 s
had not ended after 60. It now waits for 30 writes at each of the first three, 3 at each of the others, and 10 reads at all. Only calls that began after the wait did are counted, where a write from before the fault used to be.

**The slow tests were slow for the crowd.** The suite ran as many clusters as there are CPUs, and each uses three or four. The flood and the two tests of catching up took 120 to 160 s there.
Alone on eight CPUs they took 7, 33 and 18 s, and about the same with thirty shards. Their load has a set size, so they now have the machine to themselves in turn, and the others run one for every four CPUs.
Their waits and loads are as they were. That [gates close on servers that wait for CPUs](bugs/gates-close-on-servers-that-wait-for-cpus.md) may have added to it, and was not measured apart.

The tests of catching up counted attempts to fill their shard, so on a busy machine it could be much smaller than they said. They now make each write until it is saved.

## The second look

Someone who had not made these changes held them against the old forms. The arguments for 10, 12, 16, 18, 20 and 21 are sound. Three things were not as strict as at first, and the table has what they are now.

- **11** asked for 6 timeouts an outage, on average. It now waits for 12 in each, as it first did.
- **19** still let its hoarders come in turn.
- **Thirty shards had thinned the load.** Between two faults the cluster saved about 460 writes, and a server's limits for logs are shared among its shards, so those were still passed. But each shard got 15,
  and none had two lists. The first three now get about 100 each, and the others as many as before. That is 1.6 times the writes, so the waits take longer.

The planted bugs are still named, and the black box still sees the writes that `believe_unwitnessed` loses, with 60 shards.

Some tests are slow or fail on a machine with five times more work than CPUs. None of their limits was changed.

- `old_datagrams_are_played_again_across_restarts` waits for a megabyte to cross a lossy relay in 300 ms. On such a machine at most 2 tries in 100 do, and the code from before the barred requests does no better.
  A larger buffer for the relay did not help.
- `a_hot_key_hurts_no_other_service` has a small margin, but it is a seeded simulation. Only a change to the code can fail it.
- Two tests of former servers once gave up a wait, which was not traced. One wait now covers 90 moves, where it covered 9.
- `shard trust` waits two seconds for a dead server, for each shard. Its test gives all but three a shorter timeout.

**The black box's `times` fails on a disk with the default shards.** These are all of its runs, with seed 1, on eight CPUs, at `4c44913`. Other work shared the disk, and in one run the CPUs too.

| shards | data in | runs | result |
|---|---|---|---|
| 60 | a disk | 3 | **All failed.** From 3 to 18 lone writes in a run were `Busy` or timed out when none should be, mostly 170 to 450 ms after a server came back. |
| 60 | memory | 1 | clean |
| 6 | a disk | 1 | clean |
| 6 | memory | 1 | clean |

No read failed outside a gateway's own cut, no outcome took 50 ms, and no answer was wrong.

**The cause is the one disk that the six servers share, and not the leads that go back.** A server that starts reads its log and its snapshots from the device, as fast as it can. The flushes of the other five wait behind those reads,
and a write needs [a save of under 8 ms](../docs/promises.md). The device read up to 8 MiB ahead, and other work used it too. Further runs, with 60 shards, timed every flush from inside the servers:

| the data of the five, and of the one that starts | starts | the five's longest flush in the next 300 ms: median, and most | in 300 ms, half a second later | result |
|---|---|---|---|---|
| one disk | 6 | 12 and 19 ms | 4 and 4 ms | 1 write failed, and 6 outcomes took up to 53 ms later on |
| the same again, with the disk busier | 6 | 19 and 29 ms | 5 and 12 ms | 9 writes failed |
| the same, with `98c567c`, which has one flush a save | 6 | 10 and 28 ms | 2 and 4 ms | 3 writes failed |
| memory, with 0.5 ms added to each flush, as on disks of their own | 6 | 7 and 11 ms | 2 and 3 ms | clean |
| one disk; only restarts | 11 | 9 and 18 ms | 2 and 4 ms | clean |
| memory, and the disk for the one; only restarts | 11 | 0.2 and 2 ms | 0.3 and 0.6 ms | clean |
| the disk, and memory for the one; only restarts | 11 | 6 and 21 ms | 3 and 6 ms | 5 writes failed over a second after a start, at flushes of up to 34 ms |

The starts are those with data to read. A flush's time includes its thread's wait for a CPU, which is all that the long ones in memory can be. The median flush on the disk took 0.3 to 0.8 ms.

Of the 13 writes that failed in the first three rows, 11 were sent before the server's replicas had saved anything, so none of them could have led yet. Twelve met a flush of 8 to 29 ms at another server, and the last came just after one.
The first three runs have no flush times, and one run with six shards does not show that their number matters. The script was not changed. For `times`, give it a `TMPDIR` in memory, or a disk that keeps to the 8 ms while it is read.

A handover does hold up its shard's writes, while the new leader and its voter each save. With 1 ms added to each flush, the lone writes around it took up to 22 ms. Two more met a wait for a CPU, and one of those failed.
With 3 ms, which is near the limit, a few failed there, and a few at other times.

## Six tests of the cache that a slow moment failed

`oncue-cache`'s `cluster` tests failed once in CI, and its log did not keep which. On 16 crowded CPUs four of them failed within six runs. Each asked for more than is promised, as did two of their kin.
Someone who did not write the changes checked them, and had the first made stricter.

| test | it took for a failure | it now |
|---|---|---|
| `at_the_memory_limit_*` | a `Timeout`, which a write gets if one attempt was slow and the next is refused | allows three before the same `Busy` |
| `a_page_reads_and_writes_*` | a `Busy`, as in an election | repeats the page, and takes no `Timeout` for an error |
| `writes_are_busy_while_snapshots_are_behind_*` | a write of over 500 ms, while the disk catches up | gives that one write the usual patience |
| three that count a session's places | the place that an election adds | allow one for each election that there was |

`cargo xtask test` now flushes the disks between its steps, since a build leaves gigabytes to write, and ends by repeating each failed test's panic.

## A write that met a stall at its first contact

`a_write_moves_off_a_busy_replica` failed in 14 of 1,500 runs, 40 at a time on four CPUs. A write is taken off a replica that is late with its first word to a lane, since none of it has been sent. The other replica then declined, so the write was refused, as is promised.
Its caller now has one lane, and reads from the well replica first. The 20 writes and their checks are the same. It then passed 8,000 such runs.

## Attached services that shared a process with other tests

The `hosts` tests once hung for good. An attached worker had been paused inside `malloc`, and another test's `fork` then took every other arena's lock and waited for that one. The cores that would have resumed the worker were in the same process, and needed memory.
A real service has its host in another process. Each test that attaches a thread beside tests that fork now runs in a process of its own, with the same steps and checks.

## A flush that ran after its timeout

Seed 125892 of the mixed search, one of 50,000, said that a flush had erased a later value. An attempt with a plain flush left at 9.204 s, its caller got `Timeout` at 10.7 s, and another gateway saved a value at 10.79 s. The network delivered the attempt at 12.68 s.
That is as promised: a write that has timed out may yet run, ahead of its own gateway's later ones. The check took the timeout for the last moment at which it could run.

Excusing whatever follows a timeout would have hidden [a flush that is sent again](bugs/a-timed-out-write-is-sent-again.md). So the check counts only an attempt that left before the timeout, and from the moment at which a leader read it. Without a delay, that never excuses a value of the same gateway.
Two faults were planted, each for 200 seeds of both searches. The old check and the new failed the same runs: 3 with timed-out writes sent again, and 169 with no flush refused as overtaken.
