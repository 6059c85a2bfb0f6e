# The audit

Made without a hand in the code that it checks. [docs/promises.md](../docs/promises.md) lists what was checked.
These are the audits up to `98c567c`, in order, each as it was written then. A later review found [much that they had missed](bugs/README.md).
Three tests that are named here are now `an_operators_choice_waits_for_etcd`, `faults_overlap_with_recovery_elections` and `a_server_that_says_busy_is_not_asked_again`, and changed with the rules that they test.

## Method

Real processes run the shipped defaults. Clients record every call while the processes are broken, and the record is
held against each promise. There are 3 scenarios for plain services and 17 for the store.

- **Evidence, not inference.** A plain write leaves its ID in a file each time that it runs. A write to the store appends
  its ID to a list. So a second run, a run after `Busy`, a lost write and a wrong order can each be read off.
- **Versions for the rest.** A search for a legal order is exponential in timeouts, and cannot take a benchmark's
  millions of reads. The store's versions give the order, so one sort and one pass do. Each list is checked twice, by
  those versions and by places in the list. Porcupine gets the other operations, on keys that change every 64 calls.
- **Half the clients are patient.** A default write gives up after 22 ms and an election takes about 100 ms, so default
  clients hardly ever retry on a new leader. With a timeout of one second they do.
- **Killing a process is no power cut**, since its writes live on in the kernel. That test puts each disk on a loop
  device and goes on from a copy of the device. A file that was not flushed must be gone.
- **A switch's duplicates come too soon.** A relay plays old datagrams again, also after a restart.
- **The wall clock** jumps for one process at a time, by up to eight years, with the kernel's stamps on its datagrams.

## Do the tests catch bugs?

Ten bugs were put into the real code, one at a time.

| bug | test | reported |
|---|---|---|
| the log is not flushed | `the_power_fails_for_all_three` | 753 reads of a rewritten past |
| a restarted replica is trusted at once | `all_three_die_at_once_and_one_may_lose_its_disk` | 6 stale reads |
| a retry is not recognised | `each_leader_dies` | 1,557 or more second runs |
| a write that may have run ends as `Busy` | `each_leader_dies` | 49,217 runs after `Busy` |
| a read ignores its client's position | `each_leader_dies` | 425 own writes missed, 43 steps back, 42 tokens |
| the gateway lets a read pass a write | `each_leader_dies` | 270 own writes missed |
| a leader confirms its lead alone | `each_leader_is_parted_from_its_followers` | 34 stale reads |
| a write is sent again after a restart | `servers_are_killed_and_paused` | 1 second run |
| a server forgets which attempts it has seen | `old_datagrams_are_played_again_across_restarts` | 3,660 second runs |
| a client's older request may run after its newer | none on real processes | |

The seventh was missed at first: every client wrote, and so left a deposed leader within one timeout. Clients that only
read were added. The eighth shows only if a kill falls between a run and its answer, so one run can miss it;
`a_write_is_not_run_again_by_a_restarted_server` does not. The tenth needs a request to reach the log after its
successor, which the transport all but rules out. Only tests without real processes cover it.

## Findings

No record showed a wrong answer, second run, lost write or wrong order. Findings 5 and 6 did put saved writes out of reach.
Finding 7 could have. All seven are fixed.

1. **A lost packet was nearly always a timeout.** With 1% loss, 1.9% of calls timed out; with 5%, 9.6%; with none, 2 of
   163,000. A caller took each repaired loss for a slow server and waited longer before its next probe, until it waited
   longer than the deadline. No promise of safety saw it. The count of timeouts that the test prints did. Fixed:
   then 1 call of 111,000 timed out with 1% loss, and 0.7% with 5%.
2. **The gateway held a finished reply** while later commands of the pipeline waited. With the shards down, the first
   reply of seven came after 128 ms. Fixed.
3. **Appends to a large value stall a whole server's writes.** A request is bounded by the bytes sent, but an append
   copies the old value. 1,000 appends to 1 MB took 0.3 s on the thread that all shards share. Meanwhile 211 of about 590
   other writes failed, and a healthy leader was deposed. Fixed: such a request is split. Then 109 of 3,551 failed, on
   a loaded machine, and no leader changed.
4. **One flipped bit made a node abort at its start.** A CI run of the fault tests found it after the audit:
   `servers_come_back_with_corrupt_disks`, seed 3043698602. The bit was in byte 63 of a log file, in the header's
   alignment field. That has no checksum, and `raft-engine` allocates as much as it says. `fe2bbb1` requires bytes 61 to
   68 to be zero before the log is opened. That ends the abort, but causes the next finding.
5. **That check set sound logs aside. Fixed in `091adaa`.** A kill, a power cut or a full disk can leave the last file
   without a header. The library then starts it again in its first format, whose header ends at byte 61. The first
   batch lies where the check looks, so the start after that calls the log corrupt. To repeat it: add an empty last
   file, open, write, and open again. The same steps pass before `fe2bbb1`. A header in the second format, also that of
   a recycled file, always has zeros there. The check now looks only at headers of the second format.
6. **A full disk and a later kill could set a sound log aside. Fixed in `091adaa`, but for finding 7.** A rotation creates
   the next file, fails to write its header, and the library goes on in the old file. After a kill that one ends in
   zeros, which are forgiven only in the last file. To repeat it: add zeros to a log's file, and an empty file after it.
   A last file whose header is short or all zeros is now removed before the log is opened.
7. **Finding 6 remained if the next file was a recycled one. Fixed in `1dfeb4e`.** A rotation on a full disk renames an old
   file, and may then fail to open it or to write over its header. That file keeps its old, valid header, so it is not
   removed, and the one before it is condemned as in finding 6. It takes a file system that needs space to overwrite,
   such as btrfs or ZFS, or a second fault, such as no free file descriptor. It was found by reading the library, and
   no fault test has shown it. Files made by hand do: add zeros to a log's file, and put a copy of it as the next one.
   The log is moved, not deleted. One such replica is repaired from the others; two stop the shard.
   Files are no longer recycled.

The fix of finding 7 was read against the source of `raft-engine` 0.4.2. With recycling off, a purge deletes its files,
and a start deletes the spares that an older build left. So a rotation always creates its file. If it cannot write the
header, that file is short or all zeros, which the fix of finding 6 removes. New files keep the second format and its
signed batches, which are a separate setting. The log keeps no spare files now, so the bounds on disk use still hold.
The fix removes the cause only: a log that is already in that state, like the files made by hand, is still set aside.
No test fails if recycling is turned on again. What the change does to the time of a write was not measured here.

The fix of findings 5 and 6 was read against the same source. It removes no data that the library would have kept: a file
shorter than 69 bytes holds no batch, and the library itself empties a last file whose header is zeros. So damage to the
last file's header still loses all that file's writes on that replica, and the log opens without an error. That was
tried with the fix and without it. It was the limit of promise 2 on a log whose end is corrupt, until
[the stamp](damaged-disks.md).

Four changed fault tests were reviewed and found as strict as before: the cap on granted bytes in the protocol's tests,
the simulation's operator for a shard that never formed, the test of whether a killed node is gone, and the model's rule
that a reform asks only the incarnations that it began with. The code keeps that rule: it addresses each request when
the reform begins, sends it once, and any other incarnation drops it.

The simulator's port (`c99f180`) was reviewed too. It is a fair fix of the model, and the swarm's checks are unchanged.
The old port dropped the last of 44 datagrams on an idle link, which a switch would not. The new one does not flatter:
against a queue that takes each datagram alone, on 8,000 random sends at four loads and two buffer sizes, it never
dropped fewer. At 70% load with 64 KB the exact queue dropped 9,266, the new port 10,126 and the old one 20,930. With
the old port put back into that commit, seeds 3167 and 4752 pass, so their failures were not seen again. One seed of
7,000 fails in the same way, 6127, and passes with the new port. It shows that when every full send loses its tail, a
call can miss its deadline. Which call that was, and where its time went, was not traced.

## The run after finding 7

**Commit `1dfeb4e`: clean.** All 20 scenarios ran once with each of the seeds 3043698602, 2201 and 1142771, as root. The
last seed is new. The tests and the checker are unchanged since `fe2bbb1`. The machine's load average passed 100, so
these runs say nothing of the promised times.

    ONCUE_SEED=1142771 cargo test -p oncue-faults

## The run after findings 5 and 6

**Commit `71c011c`: clean.** All 20 scenarios ran once with each of four seeds, as root, and none was skipped. Seeds
3043698602 and 2201 had failed before. Seeds 1129210283 and 1216631141 were drawn at random. The tests and the checker
are unchanged since `fe2bbb1`. The machine's load average passed 100, so these runs say nothing of the promised times.

    ONCUE_SEED=2201 cargo test -p oncue-faults --no-fail-fast -- --nocapture

## The run after finding 4

**Commit `fe2bbb1`: not clean.** All 20 scenarios ran once with each seed, as root.

| seed | failed | logs set aside |
|---|---|---|
| 3043698602 | `disks_fill_up_one_by_one` | two by finding 5, one by finding 6 |
| 2201 | `disks_fill_up_one_by_one`, `the_power_fails_for_all_three` | two in each, by finding 5 |
| 2202 | none | |

In each failure the shards stopped, and the test gave up waiting before it checked its record. That breaks promise 2 of
the store. `servers_come_back_with_corrupt_disks` passed with all three seeds.

## The run before finding 4

**Commit `7ca08a8`: clean.** All 20 scenarios ran with each of the seeds 1101 to 1104, as root.

    ONCUE_SEED=1101 cargo test -p oncue-faults -- --nocapture

The store's scenarios for 1102 and 1103 were run twice. The first runs were cut off from outside after 140 s, with the
machine's load average over 200; 12 of the 17 had passed in each, and none had failed. The second runs took 42 s.

Times, from one run of one scenario at a time, on a machine that other work kept about half busy:

| scenario | longest outcome (50 ms promised) | longest gap in a shard's writes (200 ms promised) |
|---|---|---|
| each leader dies, six times in all | 28.3 ms | 127 ms |
| each leader freezes, six times in all | 26.7 ms | 129 ms |
| each leader is cut off | 25.2 ms | 123 ms |
| all three die at once, six times | 29.4 ms | not promised |

Those times need a CPU. With all scenarios at once on the overloaded machine, outcomes took up to 1.1 s and shards went
many seconds without a saved write. No answer was wrong.

## Not covered

One machine, so one monotonic clock and no drift. Disks that hang or fail a flush, and one-way partitions, only in the
simulations if at all. Stores of more than a few megabytes. A full disk on a copy-on-write file system.
The 1 ms wait for a core and the SLO are left to their own tests and to the benchmark.
The test node links the shipped crates; it is not
`oncue serve` itself.

## The second audit

Made without a hand in the code, for what came after `84b8fe1`: encryption, the direct path, the engine on polling cores,
writes answered after any two flushes, drains, moves, etcd, repair, attached services and the outgoing link.

**Commit `aed34ae`: not clean.** Finding 8 loses saved writes.

### A second checker

`lab/faults/blackbox` shares no code with oncue or with the first checker. It runs `oncue up --shaped --etcd` with six
servers, restarts them as `oncue serve`, and talks to them only through the two gateways. Each node always starts from
the cluster's *first* map, as it would with a read-only `/etc`. The secret is rotated all the while. As root:

    cargo build --release
    lab/faults/blackbox/run.py restarts    # kills, pauses, one-way cuts, loss, SIGTERM, old and empty disks
    lab/faults/blackbox/run.py moves       # those in the middle of drains, adds and repairs; etcd loses its disk too
    lab/faults/blackbox/run.py stale-maps  # former servers, and servers that lack replicas, while etcd is down
    lab/faults/blackbox/run.py times       # the promised times; it needs a quiet machine

`--direct-from CPU` puts the servers on the direct path, and `--link-gbit 1` makes responses wait for their links. Each
clean run ends by spoiling its own record in seven ways, and requires the right complaint for each.

On `aed34ae`, with seed 32548056 and those after it, four runs of 60 s were clean: `restarts` and `moves`, each on
both datapaths. So were the 43 tests of `lab/faults`. In `times` on the direct path, the longest outcome took 40.6 ms. The last write
to fail was sent at most 63 ms after a server was killed or paused. No call failed in a drain, in a rotation, or
after a partition had healed.

### Do the tests catch bugs?

| bug | caught by | missed by |
|---|---|---|
| a restarted replica is trusted at once | the black box; three tests on real processes | |
| a retry is not recognised | the black box; `each_leader_dies`; `a_retry_gets_its_first_result_*` | |
| a move drops the saved results | `a_retry_gets_its_first_result_*` | |
| a received snapshot's keys are dropped | the black box; two tests of moves | |
| the leaver helps to commit its move | `random_moves_under_faults_*` | `each_part_in_a_move_*` |
| a follower acknowledges before it flushes | `a_write_waits_for_any_two_disks_*`; `random_faults_*` | `the_power_fails_for_all_three` |
| a crashed service's writes are declined | two tests of attached services | |
| SIGTERM ends a server at once | the black box's `times` | `a_rolling_restart_under_load_fails_no_call` |

Each was run once. The two narrow races show only in the simulation, so it is not optional.

### Findings

8. **A shard's former servers can found a ghost of it.** Move a shard off all three of its first servers. With etcd down,
   start those with empty or old disks and their first map, and a gateway with that map too. They reform as the first
   roster. The gateway shows misses or old values, and what it saves is erased when etcd returns: 1,089 writes in one
   run. The shard's own three disks were sound throughout. No test had more than one former server forget.
9. **`/ready` passes on a server that has none of its replicas.** It starts with an empty disk and an old map while etcd
   is down. Its peers rule out the members that the map names, and nothing is left to wait for. A restart that is gated
   on it then stops shards.
10. **The test of a rolling restart passes without the drain.** Its cluster waits 5 s for each call, which hides an election.
11. **A leader that can send but not hear stops its shard's writes for longer than a dead one**: the last to fail was
    sent 343 ms after the cut. It steps down after 400 ms. No document said so. The black box first held this to the
    200 ms that is promised for a death, and now allows it 600.
12. **The simulation's operator looked only once** at a shard that had never formed, and with seed 32549394 too soon.
    The shard was right to stop. The operator now looks for up to a second. 10,000 new seeds then passed, for faults
    and for moves.

### After the fix of findings 8 and 9

**Commit `4ab3006`: no wrong answer and no lost write.** The three runs that had shown those findings are clean, as are
three of the four runs of 60 s (seed 16836104 and those after it). In the fourth, etcd came back from a backup, and then
every server was killed. All shards stopped, which is [the fix's documented price](../docs/etcd.md#when-etcd-fails). The black
box now does what that page asks, after 15 s. The same seed then stopped in the same place, went on, and was clean.

13. **In that state some advice is wrong.** `cluster status` says "version 41, in etcd" of a copy that etcd does not
    have. And where one server has believed the old etcd, `shard status` offers `shard trust`, which may lose writes,
    although `use-etcd` mends it. Both now say first that etcd is behind, and what to run.

### Changed tests

The fault tests that were changed after `84b8fe1` are as strict as before. Three of the protocol's tests ask less,
because the design changed. A first contact is one datagram each way only up to a prefix. A page of 300 responses has
330 µs and not 70, since they now wait for the link. And `retries_stay_within_their_budget` sends writes, since a flood
of reads now gets 3 retries and not 500; another test holds that. The hot-key test's earlier workload still leaves the
other services whole, but no longer makes the key hot enough for the test's own guard.

### Not covered

The black box cuts no power and runs no attached service. The 1 ms wait for a core is checked only by the servers' own
histograms. Forgery and replay are left to their own tests. The wide bounds of the model were not run.

## The last run

Made by an auditor with no hand in the code or in its tests.

**Commit `0f8a141`: clean**, in one run with the new seed 26094631 and those after it. So was `6c4e94e`, just before the fix of
finding 14, with 16203478. Each had the 47 tests of `lab/faults`, the simulations with 2,000 new seeds, and nine runs of
the black box; the three of `stale-maps` keep the seed 3. In `times` on `0f8a141`, the longest outcome took 40.5 ms, the last
write to fail was sent 60 ms after a kill, and no drain or rotation failed a call. The fix of finding 13 was confirmed with
an etcd from a backup.

14. **`oncue shard trust` could found a ghost, and the status advised it.** With etcd down, two former servers start on old
    disks, and an operator with their old map trusts one. 10 of 60 writes that were saved afterwards were erased. The command
    now refuses if it finds the shard running elsewhere, and the same steps lose nothing. **If the shard's new servers are
    silent it still makes a ghost**, and 10 of 10 writes were lost. That is [a stated limit](../docs/recovery.md#old-maps).

The tests that were changed or added after `aed34ae` were read. No check of an answer or of a saved write became weaker.
Four checks ask less in other ways, each for a sound reason:

- The simulation's operator waits up to a second longer, and only while no replica has a log entry.
- The black box's 600 ms for a deaf leader is wider than its reason, since it covers reads and deaf followers too. In the
  one such cut, on `6c4e94e`, no read failed, and the last write to fail was sent after 341 ms.
- The black box runs `use-etcd` after 15 s even if a steward should have mended etcd, so it does not hold the stewards to
  their ten seconds. Neither run needed it. In one trial by hand, a steward mended an etcd from a backup in 9.6 s.
- An attached service may wait 10 ms for a core where the rig sets that limit. With pinned cores it is still 1 ms.

## The third audit

Made without a hand in the code, for what came after `0f8a141`: the roll call, the stewards' telling, the marks that show old disks,
and the refusals of `shard trust`. The black box has two more scenarios.

    lab/faults/blackbox/run.py bad-disks  # two bad disks must stop a shard; one, in a power cut, must not
    lab/faults/blackbox/run.py old-homes  # former servers and half the clients get an old file, or an old etcd

**Commit `ff200c0`: not clean**, by finding 15. Nothing else failed, with seed 29057982 and those after it: the 51 tests of
`lab/faults`, the simulations with 2,000 new seeds, and every scenario of the black box.

| promise | what was done | seen |
|---|---|---|
| Two old or empty disks stop a shard. | The third was killed, paused, cut off, or still leading. Then it restarted. | It stopped each time, and lost nothing once a disk was put back. |
| One bad disk does not. | Power cuts, a second cut during the reform, moves, snapshots, and lost unflushed writes on a loop device. | No false alarm. Shards went on 2.0 to 2.5 s after the last server. |
| A witness that answers in time prevents a ghost. | An old file or an old etcd, with the witnesses paused for 3.5 s. | No ghost. Paused for 7 s, which is the stated limit, there was one, and the record showed it. |
| The stewards tell those who can ask nobody. | An old file with no live address, while etcd hangs. | Finding 15. |
| `trust` refuses an old map. | Two former servers, with etcd down or a file, and the true shard silent or not. | It refused each time. |
| A folder of format 3 is refused and left alone. | One that `0f8a141` wrote. | A clear error, and the same checksums. |

In `times` on the direct path, the longest outcome took 40.5 ms, and the last write to fail was sent 58 ms after a kill.
The one piece of code that now replaces files still flushes the draft, renames it, and flushes the folder.

15. **A hung etcd silenced the stewards. Fixed in `c40daf7`.** They told former servers and wrote to etcd on one thread, and a write
    hangs for 3 s, while former servers wait for 2 s. With a repair pending, ghosts formed beside live stewards, and 9 saved writes
    were lost in one run. The first check for it went by the clock, and passed twice on the broken commit. It now waits until the
    stewards have just called etcd. Then three runs of three failed on `ff200c0`, and none of three on `c40daf7`.

### Changed tests

- `an_operators_choice_needs_no_etcd` is as strict. It gives the new flag, and its load and checks are the same.
- `former_servers_make_no_second_shard_while_etcd_is_down` is stricter. It keeps its assertions for 7 s with no witness, and then follows a write
  to the true shard. With the wait for etcd taken out, it fails. So do the new tests of `trust` and of two old disks, without what they guard.
- **`faults_overlap` had become weaker**, with no change to its text. The test's servers now call the roll, which outlasts a burst of faults, so none
  struck during a reform. `faults_overlap_with_reforms` is the test as it was.
- The black box allowed any call 600 ms beside a deaf server. It now allows writes 550 and reads 200, and makes such a cut in every round.
  In four cuts no read failed, and the last write to fail was sent after 358 ms. The documents promise no less than "about half a second".

### Not covered

A copy of a disk from within one flush of the third replica's last, which the marks cannot show. An etcd that stays behind for over 30 s.

## The fourth audit

Made without a hand in the code or its tests, for what came after `ff200c0`: stale reads, strain, wire version 3, urgent requests, and the
stewards' two threads.

**Commit `7c8d442`: no wrong answer and no lost write, but not clean**, by findings 16 and 17. Nothing else failed, with seed 6521343 and
those after it: the 52 tests of `lab/faults`, the simulations with 2,000 new seeds, and the other scenarios of the black box. In `times`
the longest outcome took 40.7 ms.

16. **A host with slow handlers timed small reads out, where it had promised to refuse them.** A read that has waited 0.5 ms in the socket is
    dropped, since its caller is about to hedge or probe. But callers may do that for only 5% of their calls, and any handler of over 0.5 ms
    keeps a core from its socket. The promise's own test sends writes. These are reads to one core, over loopback, with a deadline of 20 ms:

    | handler | load | reads | timed out | with no drops | with one drop at most for ten other announcements |
    |---|---|---|---|---|---|
    | 0.4 ms | about three times what it can run | 3,000 | 147 | 0 | 117 |
    | 0.7 ms | the same | 3,000 | 1,226 | 0 | 166 |
    | 2 ms | the same | 3,000 | 2,109 | 0 | 76 |
    | 2 ms | half, at random times | 600 | 139 | 0 | 33 |

    That budget changed no figure of the simulated stall, on eight seeds. Dropping only after 16 stale reads in a row fails the stall's test.
17. **The black box crashed when it emptied a disk twice**, in `moves` with seed 6521345, so that record was not checked. The server was still
    waiting for an etcd that had just started, and had made no folder. With a missing folder taken as empty, one run of that seed was clean.

At 2.5 times the load of `peak`, the simulator reports wrong answers. They are reads of writes that are still open when it stops, and so not
in its record. When it runs on for a second there are none. [The simulator's page](simulator.md#wrong-answers-that-were-not) has the cause and the cure.

### Changed tests

- `faults_overlap_with_reforms` has the old test's faults, load and checks. The black box is stricter: its limit for a deaf server is lower, and
  covers only writes.
- `a_hot_key_hurts_no_other_service` is stricter. It fails without the discount for later attempts, and eight more seeds keep its limit of 99.9%.
- **`a_stall_near_capacity_starts_no_storm` can fail, but its limit holds by the luck of its seed.** It allows 3,000 late calls and has 2,919.
  Seven other seeds have 2,281 to 4,909, and four are over. Without the drops all eight have 6,747 to 8,986. So the cure is real, and halves
  the harm; lowering the threshold from 0.6 to 0.5 ms gained less than the seeds differ by.
- The scheduling test keeps both its cases and adds one. The sizes in the protocol's tests grew by the report's one byte. The test of another
  user asks for a capability that it always needed, and still runs as root.

## The fifth audit

**Commit `cba4c8e`: clean**, in one run with the new seed 6259907 and those after it: the 52 tests of `lab/faults`, the simulations with
2,000 new seeds, and every scenario of the black box. The control found its ghost. In `times` the longest outcome took 40.6 ms. With overloaded
links, where the black box allows failures, one read failed during a drain. None did otherwise.

**Finding 16 is fixed, up to a stated limit.** Its four rows now have 0, 24, 12 and 0 timeouts. Bursts to a slow handler still lose reads, with no stall:
of 3,000 sent 50 at a time to a handler of 2 ms, 228 to 385 timed out in four runs. In the one that counted drops there were 512, and the limit is 528. A dropped read may be asked again, and then run.

### Changed tests

- The black box takes a missing folder as an empty disk, which ends finding 17. It is as strict: an old disk must still be copied back.
- `a_stall_near_capacity_starts_no_storm` is stricter, and no longer holds by luck. Twelve seeds have 1,330 to 1,981 late calls, of the 3,000 allowed.
  It fails with no drops.
- `reads_that_a_slow_handler_*` fails if every stale read is dropped, as before the fix. It does not cover bursts.

## The sixth audit

After the fifth, the swarm's seed 8203 showed a dead sender keeping its credit. The fix puts a request that has lost its lease out of line
once it has been held as long as an announcement.

**Commit `f9b2bb2`: clean**, in one run with the new seed 25618842 and those after it: the 52 tests of `lab/faults`, the simulations with
2,000 new seeds, and every scenario of the black box. The control found its ghost. No fault test was changed, and there is no new finding.

Reading the fix showed no way to break a promise. But it costs live senders something: one that is put out of line waits for its own next probe,
which backs off. On the simulated wire of the protocol's tests, with 24,000 calls of 5 to 300 KB and cores that are busy 40% of the time:

| loss | answered, before and after | timeouts, before and after |
|---|---|---|
| 1% | 14,993 and 15,049 | 0 and 0 |
| 5% | 14,602 and 13,941 | 17 and 44 |

The rest were `Busy`. With idle cores the counts did not change. That is within the stated limit on heavy loss.

## The seventh audit

It followed the new restart rule, epochs, learners and scrubbing, at commit `957584e`.

**Under load, the first run found nothing.** Every scenario of the black box but `times` was clean, and so were three new ones (`mishaps.py`): `odd-disks`
restores or removes parts of a folder beside a dead server, with and without the proof; `odd-moves` does so during moves; and in `mistakes` an
operator founds and trusts wrongly, twice, or with the command killed half way. The control found its ghost.

**Reading found six bugs**, all where the model has nothing: in the parts of one disk, and in the operator's commands. Each has a test that failed.

| what happened | the fix |
|---|---|
| A snapshot from before `found --force` or `trust`, restored on the chosen replica, became the state of all three. One bad disk gave wrong answers. | A founder voids earlier snapshots at once. A trusted replica writes a snapshot of the new epoch, and voids them then. |
| A start on an empty folder overwrote the proof, so backups that were restored next passed for a reboot. | A log that has seen no term leaves the proof alone. |
| With a map from before the founding, `found` began empty disks again without `--force`, whenever it drew the higher nonce. | Servers report their own map's epoch. |
| Where servers read copies of the map, two replicas went on in the old epoch after a `trust`, and what they saved was then set aside. | `trust` first tells the epoch to the other replicas that answer, and each flushes it in its promises, so neither a restart nor an old map undoes that. The model does not have this step. |
| `trust` refused an intact replica, and advised an empty one of a later epoch. | An empty log is ahead of none that has data. |
| `found` did not ask the witnesses that `trust` asks. | It does. |

A seventh bug showed as a test that failed once. A client that took a server with another cluster's map for the leader kept asking it, and all its writes
to the shard failed. It now starts the next write elsewhere.

**The second run of `odd-disks` had a read that was 1.4 s stale.** A follower had taken a new leader's commit index as a sign that it was up to date, but
that index lags until the leader has committed in its own term. Followers now wait for that, as leaders did.

**After the last of these fixes, at `4a41e1f`, the same eight scenarios were clean**, in one run of 90 s each.

**Left open.** Reads that go to such a server still get its error. A file that is deleted under a running server is not missed until the next start.
Two more were [closed later](restart-rule.md#one-rule-for-evidence). If a shard's former servers had run a second copy of it, they erased that copy's writes on learning that the shard had moved.
And a snapshot of given-up writes passed if it was restored before the trusted replica had written its own.

### Changed tests

Four had become weaker, and are as strict as before again.

- Nothing checked any more that `trust` declines a shard that can go on. `no_replica_is_trusted_in_a_shard_that_can_go_on` does.
- `former_servers_decline_to_be_trusted_while_etcd_is_down` stopped at the first refusal by etcd. It tries for two seconds again.
- The black box's former servers had empty disks half of the time, or always, and those can no longer make a second shard. They have old ones now.
- `a_shard_that_runs_elsewhere_is_not_trusted_by_an_old_map` no longer required the refusal to say that the shard has moved.

`a_newcomer_that_dies_for_good_*` failed once, on its list of servers. It expected the first three, but a move that is over before the test catches it
stays made, and with learners there is far less time to catch one. It now expects exactly the servers from before the move that it caught.

### After the control loop

**At `d311454` the same eight scenarios were clean**, in one run of 90 s each: 1.8 million calls, of which the servers deferred at least 212,000.
The checker still saw the writes that `believe_unwitnessed` loses. The three scenarios for plain services passed, and their longest outcome took 46.6 ms.
The machine was overloaded, so `times` was not run. In simulation, 240,000 small writes met 151,000 deferrals, with probes that brought their bytes again, loss,
stalls and restarts. None ran twice or after `Busy`. One gap was found: former servers that ran as a second shard still erased its writes if they were
given the map of each move in turn, since each of them then saw its two peers stay. A leaver now also needs every earlier move to have come through its own log.

That fix added a field to the promises and left the disk's format as it was, so a folder of the commit before read as empty. The format is raised, and a test now
ties it to the promises' length. With the fix, the eight scenarios were clean again, over 2.5 million calls.

## After the work on overload and pages

Three more passes found no wrong answer, no write that ran twice or after `Busy`, and no hang. On four separate machines the store kept its promises through kills, pauses, partitions and power cuts.
What they did find is in [the page on overload](collapse.md#a-second-attack).

One run of `run.py times --seed 2`, on `26e917e`, failed: every shard's writes stopped for 80 ms while reads went on, and seven timed out. No election was logged. A build had written to the same disk
half a minute before, so we suspect a slow flush, but that is not proved. The same seed was clean on the next commit, which does not touch the store.

## The audit of `6182965`

Someone who did not write the code ran all eleven profiles with three new seeds: 33 runs, 9,108,267 requests and 377 faults. **No saved write was lost, none ran twice, and no answer was wrong.**
Eight runs failed a check of time or of overload, on a machine that had 1 to 14% of its CPUs' time stolen. Each became [a known issue](../docs/known-issues.md).

| check | runs | the worst |
|---|---|---|
| every request ends within 50 ms | 5, of which 2 had no flood | 12 of 71,630, and 69 ms. A repeat had one of 85 ms. |
| at most 4 in 1,000 writes of a flood time out | 4 | 1.6% |
| a flood leaves 80% of the writes that could be saved | 4 | 56% |

The same audit had been as clean of lost writes at `28299fc`. Testers who read the code then found two ways to lose them there:
[overwritten entries that come back](bugs/overwritten-entries-come-back.md), and [workers that share a name](bugs/forked-workers-share-a-name.md).

## The last audit, of `4610934`

[It has a page of its own](verdicts.md), with a verdict on every promise. As before, the recorder saw no lost write, and testers who read the code found some: all around `trust`, as in
[a second trust](bugs/a-second-trust-voids-a-snapshot.md) and [a half-filled replica](bugs/trust-prefers-a-half-filled-replica.md). Most rounds of attacks on a fix found a gap in it, or a bug that it had brought.
