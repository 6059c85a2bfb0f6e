# Lossy paths can pass for a full network

This is open.

**How it shows.** In simulation, the paths to two servers lose 3% of their datagrams, and their delay swings by 400 µs each way. Neither is full, and their caller sheds 3,874 of 10,000 calls.

**Who found it.** It was noted as the cost of [shedding for a full network](full-uplinks-collapse.md), and a model reproduced it.

**Cause.** A caller takes loss during a long round trip for a full queue, and has one such figure for all its servers.

**Fix.** None was built. The sign that would tell them apart is whether shedding lowers the loss. But one caller of many sees no such change on a full link either, and if each then stopped shedding, the collapse would be back.

**Test.** `loss_and_jitter_on_the_paths_to_two_servers_shed_no_page`.
