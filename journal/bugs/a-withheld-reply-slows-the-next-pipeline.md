# A withheld reply slows the next pipeline

**How it showed.** A short pipeline met an outage 150 ms after a quiet load that had one reply withheld. It took 223 ms, and not 40.

**Who found it.** A model that tested the gateway on real processes.

**Cause.** The load's size was kept for as long as its reply was, so the next pipeline waited out the stall as a bulk load does.

**Fix.** Pacing starts anew whenever the connection is idle. Only the withholding counts what came before. The case takes 39 to 42 ms.

**Tests.** `withheld_replies_do_not_make_the_next_pipeline_a_long_one`.

**Cost.** None.

**Since then.** [No reply is withheld](../quiet-writes.md), so the code and its test have gone.
