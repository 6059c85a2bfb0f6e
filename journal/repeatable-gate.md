# A gate that gives the same verdict twice

**The problem.** `.ci/run` took 32 minutes, and a chance failure once refused a sound change. That run's log was not kept, so the causes here come from reading.

- The fault and mixed tests, the property tests and the test of an impostor drew new seeds. So the gate was also a search, and any old bug could refuse any change.
- The quick tests ran 19 searches of eight threads each beside tests that keep real deadlines. `a_busy_service_attaches_again_*` is [known to fail on crowded CPUs](bugs/a-sound-service-exits-as-its-host-restarts.md).
- Sixteen steps ran in series, and the expected failures ran one at a time.
- No test ran the last release. One had this program claim a higher format, which shows nothing about the released code.

## Seeds

| option | verdict |
|---|---|
| One seed for all tests | No. The fault tests share a harness, so all would make the same first choices. |
| A seed from the test's name | **Chosen.** |
| A new test for each seed that failed | Those that exist stay. But a search cannot print such a test, and many that the journal names had never been given one. |
| One file of test names and seeds | **Chosen.** A failure prints its line. A test checks that each name exists. |

The file began with the 14 seeds that the journal names for a test in the repository, and that no test ran. The seeds of outside recorders and of benchmarks are left out, since those programs are not in the gate.
A seed keeps its meaning only until the simulation draws its numbers in another order. It costs little, but the guard against its bug is still the test that came with the fix.

A fixed seed does not fix how real processes interleave, and the product draws its own random numbers. So a fault test can still fail by chance, and such a failure is still a bug. Loopback addresses stay random, since two runs on one machine must not meet.

## Steps side by side

Cargo locks a build folder, so steps that share one wait for each other. Clippy, rustdoc and the packages now share `target/lint`, and the interoperability cases have `target/interop`. The price is that their dependencies are built again.

Tests that read no real clock run beside the compilers: the simulations, the models and the search of file calls. The others run afterwards, with neither compilers nor simulations beside them. One filter and its negation choose the two groups, so no test can fall between them. The limit that ends a hung simulation rose from 10 to 20 minutes, since it now shares its cores.

Expected failures run on half of the cores. A neighbour could hide a bug, so one that passes there is run alone, which was the rule before. A neighbour could also make a mended test fail, and leave its mark in place for longer. We accept that, since it refuses no change and hides no bug.

These times are of one trial with three jobs a lane, on 32 cores with a load of about 55 from other work. They show only how the steps compare. The lanes took 93 minutes of CPU in all, and their build folders about 6 GB without incremental caches.

| step | seconds |
|---|---|
| the tests' build | 996 |
| thread schedules, nearly all of it their build | 577 |
| the last release | 565 |
| interop's build, and its clippy | 350 and 56 |
| rustdoc, clippy without the lab, and the packages | 175, 61 and 33 |
| `cargo deny`, with its own build | 138 |
| the expected failures, eight at a time | 138 |
| each test of the upgrade | 90 |

The longest expected failures wait two minutes for something that never comes, so more threads would gain nothing.

Not done: running the tests that need the whole machine beside each other, or fewer seeds. Each would have loosened a check. One command for both halves would overlap the first build with the slow half's, but the quick half's verdict would come later.

## The upgrade

The last release is built from `git archive`, and only its program is kept. A program in the repository would have added tens of megabytes for each release, for one kind of CPU.

The test reuses the mixed recorder's clients and checker. Every node starts through one symbolic link, which the test points at either program, as a package manager would. So the harness's own restart and reboot change the release, and the test reads `/proc/PID/exe` to be sure of that. Half way through each roll it drains a server and restores a backup, so that snapshots pass between the releases.

**Its first run found a fault.** With a map file from before `cluster upgrade`, the old program refused a folder of format 13 only after it had opened the log, cut its last file and rewritten the stamp. Its early check reads the `owner` file and the log's first identity, and both still said 12. The `owner` file is now raised before the log's identity. The imitation could not show that, since it compared no bytes, and used only the latest map.

The imitation stays. Only it shows that this release refuses a later one's map, and that servers roll across a version of the wire.

## One harness

The three cluster harnesses were not merged. One holds servers in the test's process and calls their methods, one runs the shipped `oncue up`, and one runs nodes with false clocks in network namespaces. They share how to wait, the seeds and the rig's processes and folders. What is left in common is a few lines each for a bootstrap and a reboot, and one interface over them would have been longer than those. The mixed recorder's load became a type, `Load`, so that the upgrade did not need a fourth.

## What the first whole run found

Two tests were wrong, and each was mended with its limits, faults and seed as they were.

- `a_stayer_that_dies_as_the_newcomer_reboots_stops_the_shard_and_loses_nothing` trusted its stopped shards one after another, and each `trust` waits 4.2 s for warrants. How many stop depends on how many moves were agreed when the server died. The failing run was still trusting one every 4.2 s when its 120 s ended, and 30 take 126 s. It now trusts them side by side.
  With the old way, three runs took 43 to 85 s at `0d5881fc` and 93 to 148 s now, under different loads. Reading found nothing that stops more shards, and the difference is not explained.
- `with_no_recorder_a_pair_stops_one_warrant_after_its_full_third_misses_a_write` made one write, and took it that the full replica had missed that. The replica had saved it, so the warrant ran out 3 s after the next write. The test now stops at the first write that the replica does not apply.

Another model checked both, and found the first corrections too lenient: one order for all shards, and four missed writes. It also had three excuses in the search of late writes narrowed. Two remain wider than it would like: a delete counts as having replaced a write whenever the plan could fill the shard, and either write's unsound stamp lets an awaited one count as held up.

## Two pipelines that run alone

`a_long_pipeline_is_held_back_and_none_of_it_fails` and `a_dead_shard_fails_only_its_own_requests_however_they_are_pipelined` need every write to be saved within a second. Both failed in two whole runs, at the same place among the tests, and in the first a write had timed out in each. They passed alone. Beside the fault tests, each passed three times of three with today's program, and as often with that of `78e0a44b`.

We guess that a neighbour stalls the shared disk, and did not find which. So a fault in the product is not ruled out. They now run with no neighbour, and their limits are unchanged.
