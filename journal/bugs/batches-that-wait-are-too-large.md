# Batches for a handler that waits can be too large, and lose calls

**This is open.**

**How it shows.** These were all with `handle_batch_async`, on idle servers whose slices took 20 ms.

- With two servers, half of one's calls in every page were refused as `Busy(Deadline)`. With one address changed, none was.
- With a size of 1, a page had most of its calls refused every 8 s.
- After a server's start, the first one or two pages ended whole as `Timeout`, although most of their calls had run.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** Such a batch runs its slices one after another, and relies on callers to learn that they should send only one. That fails in three ways.

- A caller keeps the sizes in 2,048 places, by a hash of server and method, and one pushes another out. It then sends up to 256 calls again.
- A size of one stands for no batches, and that expires.
- The first sample of a slice's time is cut to 500 µs, and the mean grows slowly. So a slice is started that cannot end in time, and the whole response is late. A batch that times out teaches its caller nothing.

**What is left to try.** Have such a batch run only its first slice and ask for the rest to be sent alone, or take further slots. That should mend all three. Smaller steps are to keep the size with the route, to ask for at least two calls, and to judge a slice by its own batch's earlier ones. None has been tried.

**Tests.** `a_caller_remembers_the_batch_size_of_each_of_a_thousand_servers`, `callers_remember_that_a_handler_that_waits_takes_one_call_at_a_time` and `a_servers_first_batch_answers_the_calls_that_it_had_time_for` are expected to fail.
