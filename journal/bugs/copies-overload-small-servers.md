# Read copies overload small servers whose sends are costly

This is open.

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

**What was considered.** The time for each pull could grow as the cores get fewer. But a server with the default of two sleeping threads may be on a large machine, and every copy would then lag four times as long. On the real machines, lag already seemed to send many reads to the voters. Pulls should rather be paced by what they are measured to cost. Neither was tried.

**Test.** `read_copies_do_not_overload_small_servers_that_carry_the_load_without_them` has the third row.
