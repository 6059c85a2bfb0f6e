# A thousand real servers

## The question

Do 1,000 servers with four caches start, come back from a power cut within 30 s, and repair, add or drain a tenth within 60 s and 60 versions of the map? Moves had been run on only 50.

One machine cannot say. An idle server with 120 replicas took 7.6 to 8.6% of a core at `f289b03e`, so the fleet needs about 80 cores to do nothing.
[An earlier run](map-in-etcd.md#the-layout-as-built-and-what-grows-with-the-fleet) slowed the servers' clocks eight times. That also gives a steward eight times the CPU and the link for each of its seconds, which hides just the limits that we are looking for.
We tried it again beside other work, where the servers got 8.5 cores, and stopped it unfounded after 40 s of their time.

So `lab/fleet/scale.py` now runs on several machines at once. The smallest cluster that leaves the servers half of its CPU for the work is 25 machines of 8 cores, each of which holds a rack of 40.
Those turned out to be 80 to 95% busy in every step, and the slowest held elections while idle. So their times were the machines', and the later runs have 50 machines with 20 servers each.
