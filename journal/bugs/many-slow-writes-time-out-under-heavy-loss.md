# Many slow writes time out under heavy loss

This is open.

**How it shows.** One caller has thousands of slow writes open at one server, each with 9 s, and a fifth of the datagrams are lost. Some end as `Timeout`, often long before their deadline. None runs twice. In simulation, once the caller has learned the method's time:

| writes | apart | handler | failed | with unlimited gaps | and with no sweep |
|---|---|---|---|---|---|
| 5,000 | 10 µs | 20 µs | 0 | 0 | 0 |
| 200 | at once | 2 s | 0 | 0 | 0 |
| 5,000 | 100 µs | 0.2 s | 181 | 0 | 0 |
| 16,000 | 10 µs | 2 s | 2,443 | 1,326 | 44 |
| 20,000 | at once | 2 s | 11,807 | 11,807 | 11,776 |

**Who found it.** A model reported it as a lead, and another reproduced it in simulation.

**A wrong guess.** It was taken for a regression of [sending every refusal of a full table](writes-beyond-a-full-table-time-out.md). With that turned off, just as many timed out in nine runs of nine. It also shows with no table full.

**Causes.**

1. A session remembers [only 64 runs](one-lost-datagram-fails-a-patient-write.md) of attempts that never came. A write in an older one is refused as forgotten, which its caller cannot tell from one that ran.
2. A session with over 8,192 records sweeps an answer away 50 ms after it was sent. A slow method's caller asks for a lost one much later.
3. A lost request [looks like a handler at work](slow-methods-repair-losses-slowly.md), so it is asked for only after the method's time. By reading, it also keeps its credit meanwhile, which holds up the rest of a burst.

**What was tried.** Lifting the first two limits gave the last two columns. Neither was kept. The first bounds what a broken peer can take in each of 32,768 sessions. Without the second, 2,940 of 20,000 paced writes were refused for a table that was full.

**Test.** `thousands_of_slow_writes_outlast_the_loss_of_a_fifth_of_their_datagrams`.
