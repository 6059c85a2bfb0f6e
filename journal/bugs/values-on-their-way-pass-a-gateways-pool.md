# Values on their way passed a gateway's pool

**How it showed.** 300 clients ask a gateway for values of 1 MiB at once, and read nothing. Its pool is 16 MiB, and its timeout is very long.
It grew by 56 to 130 MiB in 51 runs on a loaded machine, and one of those passed the test's 128. If each client waits for the one before to get a byte, it grows by about 50.

**Who found it.** A test that was [put back as it first was](../strict-tests.md).

**Cause.** A value was charged for when its connection first looked at it. Until then nothing bounded it but the link: it was fetched even if the pool was used up, and lay in the gateway for as long as its connection waited for a thread.
One connection could also borrow the whole pool.

**Fix.** Each call of a batch takes its room from the connection's account before it leaves, and tells its server how much that is. A value whose size is known is not fetched if there is no room, and its request gets `out of memory`.
It takes that room only once it has its turn on the link. A first call, which knows no sizes, gets what can be spared: its batch has a 32nd of what is left of the pool's first quarter, or else what is left of half of its connection's allowance.
What does not fit in that takes a second call. A connection may borrow no more than it leaves free.

The same hoarders now take 46 to 71 MiB, in 19 runs on a loaded machine, where the old code took 81 to 92 in five runs beside them. That is close to what they take in turn. What is beyond the pool was not traced further.

**Test.** `hoarders_that_come_at_once_take_no_more`, `a_value_is_charged_for_before_it_comes`, `a_batch_fetches_no_value_that_its_quota_has_no_room_for`, `one_connection_gets_no_more_than_half_of_the_pool`, `room_for_values_of_unknown_size_costs_nobody_a_refusal`.

**Cost.** One `get` can bring half of the pool at most. While over a quarter of the pool is lent, reads of over 8 KiB take a second round trip. So does a value that has grown by over a 16th between the two calls, once more.
Each call changes the pool's count once more. The time was not measured.

`--buffers-mib` must be 4 or more, so that half of the pool holds the largest value. `a_gateway_refuses_a_pool_that_is_too_small_for_the_largest_value` shows that 3 is refused.
