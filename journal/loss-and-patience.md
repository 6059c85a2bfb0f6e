# When to probe and hedge

## The problem

A lost datagram or a stalled core has to be noticed well within 2 ms. But some methods take longer than
that when all is well, and every needless probe costs the server a receive and a send.

## Options

- *Smoothed round trip plus four deviations.* Not built. One stall of 5 ms would put the timer beyond the
  SLO for the next calls, which are the ones that need it.
- *A high quantile for each method, tracked by steps.* Chosen. A late response raises the wait by a quarter
  and a timely one lowers it a little. The step starts from the attempt's own wait, so 300 calls behind one
  stall are one step. It is never under 750 µs; [overload](overload.md) says why that is no longer 500.

Only callers keep this clock. The server answers probes and never retransmits, which keeps timers off its
small-call path.

## What failed

**It learned from losses.** A response that came after a probe counted as a slow server. Above about 0.4%
loss the steps up outran the steps down, the wait passed the deadline, and nothing was repaired any more.
At 1% loss, 1.9% of calls timed out. Our own loss test made 100 calls a run, too few to show it. The
independent fault tests found it on real sockets.

Now a probed attempt teaches nothing unless the server said that it was already `Running`, and the wait is
capped at an eighth of the time left. A test makes 20,000 calls at 1.5% loss, and none may fail.

**It forgot too fast for pages.** A page is one step up and fifty steps down for each method. At 1/1024 a
step, a cluster of 8 hedged 2.6 to 3.9% of its calls. At 1/4096 it hedges 1.8 to 2.1%.
