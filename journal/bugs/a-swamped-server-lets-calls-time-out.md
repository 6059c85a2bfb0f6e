# A swamped server let calls time out

This came with [the one controller](../one-controller.md).

**How it showed.** On a real slice of `swamped` at 2,000 pages a second, 0.24, 0.22 and 0.17% of the calls timed out, against 0.05, 0.07 and 0.02% at `5593d6e`, in turn. The aim is 0.1%. At 1,000 it was 0.32 to 0.41%.
Calls in time did not rise either, although each is cheaper.

`peak` at 2,000 is just past a slow guest's capacity. There 44 to 54% of the calls were in time, against 63 to 73%: the server refused 2 to 14% where it had refused 20 to 32, and the median rose from 0.75 ms to about 2.
The generator was 99% busy, so some of that wait may be the rig's. With 6 to 10% of steal, `steady` at 1,200 had 2.5 to 5% of its calls time out, against 0.2 to 0.7%, though it refused half as many.

**Cause.** The level had a range that shed only background pages, and took 20 to 60 ms to cross it. Meanwhile deferred brief reads fed their own queue, and most of their refusals were never sent.

**Fix.** [A level for each class, and a term for the wait](../levels.md). Every refusal is sent.
A real slice of `swamped` at 2,000 then had under 0.005% of timeouts in three runs, against 0.48, 0.11 and 0.33% in turn with it. So had nine more, with gains on both sides of those that ship.
`peak` kept 49 to 75%, and its generator is still what is full.

**Test.** `a_swamped_server_lets_under_one_call_in_a_thousand_time_out`. It needed 32 quiet cores, and is now simulated, with the same bound. Before the fix 0.7% of its calls timed out.

**Cost.** None that we measured.
