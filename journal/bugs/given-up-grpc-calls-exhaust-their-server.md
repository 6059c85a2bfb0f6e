# Calls that a gRPC client gives up take unbounded memory of their server

**How it showed.** One client, with one call of 4 MB open at a time, took a server to 2 GiB in 10 s.

**Who found it.** The review of `98c567c`.

**Cause.** A reset stream freed its place and its bytes in the gateway, while its handler went on and kept the request.

**Fix.** The call stays open in the gateway, and charged to its connection, until the server answers or its deadline passes. A connection has 2,048 calls at most, with those that it has given up.

**Test.** `calls_that_are_given_up_take_bounded_memory_of_their_server`, `a_client_has_a_bounded_number_of_calls_that_it_has_given_up`.

**Cost.** One more task for each call. A call that is given up while it is queued at its server now runs. Not measured.
