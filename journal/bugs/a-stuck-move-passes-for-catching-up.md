# A stuck move passed for catching up

**How it showed.** Seed 320 of the search with write-offs, once other changes had shifted its timing. A stayer died in a move's last step, and the newcomer's process restarted. The other two said for good that they were catching up.

**Cause.** The newcomer still offered to stand in for the stayer, so the others counted as a healthy majority. But it votes only once its start is confirmed, and that needed the dead server.

**Fix.** Only the status is mended. After 3 s without a leader in that step, it names the absent server. Starting that server ends the wait, as in the other waits of a move's last step.

**Test.** That seed is kept.
