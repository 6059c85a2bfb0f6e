# With 16 copies, servers that lose cores send back too many admitted calls

**This is open.**

**How it shows.** In the workload `herd`, 200 of 1,000 simulated servers lose half their cores for 5 ms in every 10. With 16 copies, 1,109 calls were admitted and then sent back in one run of 50 ms, where the SLO allows 602. With three copies, 298 were.

**Who found it.** A model that wrote none of the code, in the simulator.

**Cause.** It has not been traced. A server that loses cores must send back what it has admitted and can no longer start in time. With copies a page goes to fewer servers, each of which may then have more such calls at once, as in [a stall](stalls-send-back-admitted-batches.md).

**What is left to try.** Count those calls by service and by the size of their bundles. Then try leaving more of the limit on a wait free when a bundle is admitted.

**Test.** `a_herd_with_16_copies_sends_back_under_one_admitted_call_in_10_000` is expected to fail. It has 100 servers, which send back 97 calls where 58 may be.
