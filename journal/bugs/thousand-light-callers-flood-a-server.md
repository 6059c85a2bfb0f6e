# A flood from a thousand light callers lost more than a fifth of the writes

**How it showed.** In simulation, 1,000 processes share three servers that can save 30,000 writes a second. Offered 36,000 they save 73% of that, where 80% is
promised. Offered 150,000 they saved 39%, with 7% timing out. Up to 300 processes keep the promise. The played servers refuse nothing by themselves, unlike the
transport, and it has not been tried on real ones.

**Who found it.** Not recorded.

**Cause.** Each process learns only from its own attempts, and here it has ten a second for each server. That is too slow for a queue that must stay under 10 ms,
so the load swings. Each swing's silences also send later writes to followers.

**Fix.** [The server gives them turns](../../docs/control.md#concurrency-limits-for-writes). Each answer to a caller of one place says how long to rest, so that all together send at 90% of the rate that it was serving.
The first turns are put off further, since most callers have yet to hear of the flood. A silence at a server that has told of a flood sends no write to a follower.
A caller no longer works out rests for itself, except after a silence. Turns that were spaced wider as the queue grew overshot, and left 74% saved.

**Test.** `so_is_a_flood_from_a_thousand_callers`, whose played servers run the usher that ships, and `a_light_caller_rests_in_a_flood_of_its_like_and_not_beside_a_heavy_one`.

**Cost.** A request is two bytes longer, and an answer six. In simulation 100 to 1,000 callers save 92% of what can be saved, or more, and up to one write in 1,000 times out. A thousand real processes were not tried.
