# A flood from a thousand light callers loses more than a fifth of the writes

**How it showed.** In simulation, 1,000 processes share three servers that can save 30,000 writes a second. Offered 36,000 they save 73% of that, where 80% is
promised. Offered 150,000 they saved 39%, with 7% timing out. Up to 300 processes keep the promise. The played servers refuse nothing by themselves, unlike the
transport, and it has not been tried on real ones.

**Cause.** Each process learns only from its own attempts, and here it has ten a second for each server. That is too slow for a queue that must stay under 10 ms,
so the load swings. Each swing's silences also send later writes to followers.

**Fix.** Open. Smaller steps changed nothing. Keeping a silence from moving the process's guess at the leader gave 79%, with 2.6% timing out, at 150,000; but it
would slow the way past a leader that is cut off. What is likely needed is for a server to tell every caller what share to send.
The transport's cutoffs do not serve for that: they aim for a queue that is often empty, and saved a twentieth as much.

**Test.** `so_is_a_flood_from_a_thousand_callers`.
