# A swamped server lets calls time out

This is open, and came with [the one controller](../one-controller.md).

**How it showed.** On a real slice of `swamped` at 2,000 pages a second, 0.24, 0.22 and 0.17% of the calls timed out, against 0.05, 0.07 and 0.02% at `5593d6e`, in turn. The aim is 0.1%. At 1,000 it was 0.32 to 0.41%.
Calls in time did not rise either, although each is cheaper.

**Cause.** Not known. The periodic test of a cutoff made such timeouts in the simulator, and testing only high cutoffs halved them on real cores. The simulator shows none of the rest.
The cores are 96% busy where they were 89, so the controller may leave too little room for the refusals to be sent.

**Test.** `a_swamped_server_lets_under_one_call_in_a_thousand_time_out`, which needs root and 32 quiet cores to mean anything.
