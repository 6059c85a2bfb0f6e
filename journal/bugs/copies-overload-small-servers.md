# Read copies overload small servers whose sends are costly

**How it shows.** [On 64 separate machines](../sixty-four-machines-with-copies.md#the-answers) of two cores, behind a software tunnel, three copies kept 91 to 95% of calls in time. Sixteen kept 46 to 48% of the same load.

**Cause.** A holder pulls up to 2,500 times a second, and answers as many pulls, whatever its cores and whatever a send costs. Once the servers are full of sends, probes, retries and grants add more.

The simulator shows it too, on 32 such servers with 25 pages a second each. Each cell has the transport's share of the cores, and the calls answered, in %.

| a send takes, µs | three copies | 16 |
|---|---|---|
| 60 | 15; 100 | 35; 100 |
| 80 | 24; 100 | 47; 100 |
| 100 | 34; 99.97 | 69; 84.8 |
| 120 | 47; 92.2 | 88; 39.7 |

At 60 µs a builder's sends for a page fall from 64 to 31, as they should. So the copies do their job, and feeding costs the servers more than that saves.

**Fix.** A holder keeps one pull under way for every two of its cores, on average. So the interval grows with what its pulls take, which costly sends, full cores at either end and a holder that lacks a CPU all lengthen. The shorter of a source's last two pulls counts. A server of 16 cores pulls as before unless a pull takes over 3.2 ms, and one of two cores unless it takes over 0.4.

| a send takes, µs | three copies | 16 |
|---|---|---|
| 100 | 34; 99.99 | 33; 100 |
| 120 | 47; 93.9 | 61; 76.5 |

So copies no longer overload servers that carry the load without them. Servers that are overloaded anyway still do worse with copies, and we did not trace why. **The real machines were not run again.**

**What was considered.** The time for each pull could grow as the cores get fewer. But a server with the default of two sleeping threads may be on a large machine, and every copy would then lag four times as long. The CPU time of a send would be a purer measure, but a holder cannot see its host's, and it says nothing of the voter's.

**Test.** `read_copies_do_not_overload_small_servers_that_carry_the_load_without_them` has the row of 100 µs.

**Cost.** A small server's copies lag by the number of its sources times a pull's time: 15 to 30 ms in that test, by calculation, and at most 100. A long round trip counts like a costly send. Callers that read a shard in several small cells then meet more copies that are behind, which was not measured.
