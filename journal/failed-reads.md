# A failed read ends its connection

## The problem

libmemcached, which pylibmc and PHP use, takes every error line after a text `get` for a miss. In a durable cache a miss is an answer, so a program would conclude that a saved key did not exist.
[A scripted server](bugs/some-clients-hide-failures.md) showed that it notices only one failure: a plain close with no whole reply. Text is these clients' default, and their `get` looks like anyone's.

## The options

| option | outcome |
|---|---|
| Keep the line, and advise the binary protocol. | That was `0d5881fc`. The default gave wrong answers. |
| The line, and then a close. | Still a miss. |
| A reset. | pymemcache's `HashClient` then gave a miss for its next key. |
| A close behind a flag. | Not built. Those who need the flag are those who cannot see that they do. |
| A close at every failed `get`. | Not built. One dead shard would fail all the requests that are pipelined behind its own, and a proxy's other clients. |
| **A close if nothing is pipelined behind the `get`.** | Chosen. libmemcached sends nothing until it has its reply, and no other request is lost. |

A volatile cache keeps the line, since it may miss anyway. So does `--failed-reads reply`. Behind twemproxy the two clients gave misses with a dead memcached too, in 3 of 3 runs, so a close gains a proxy's clients nothing.

## What counts

- **Behind it** means any byte: a request that has been read, part of one, or input in the socket or in the TLS session. So the last `get` of a pipeline gets the close, after the others' replies. A request that crosses the close does not run, unless it is a `noreply` or quiet write.
- **Failed** means any `SERVER_ERROR`, also for want of memory or for too many keys. Keeping the line for a stated limit was weighed, since it names the limit. But PHP would report 10,001 saved keys as missing, so the gateway logs that line instead. A `CLIENT_ERROR` stays: such a key cannot exist.
- A line that is too long for the memory at hand is rejected before its end has been read. What is behind it is then unknown, and it counts as alone.
- The close is sent at once, with `close_notify` over TLS, and no reset follows it. The gateway ends only its own half, and reads on until the client closes, as it would with an idle one.
  At first it closed its whole socket after 250 ms of silence, on the guess that such a client is always waiting to read. A model that tested it sent a `get`, did not read, and sent a `noreply` write 0.5 s later, which was lost with no error in 16 of 16 runs. The test is `a_client_that_is_slow_to_find_the_end_meets_no_reset_and_loses_no_write`.

## What the reconnections cost

The guess was that a flood would feed itself, with a new connection for each refusal. It does make those connections, but stock clients made them before: pylibmc, PHP and pymemcache all drop their connection at an error line.

One gateway had one CPU and the default timeout, in front of three servers. Its flood was 320 clients that each asked for 2,000 keys again and again. Beside them 13 stock clients of four kinds each read one key in a loop.
Each figure is the range of three runs of 4 s, which alternated. The machine's load was over twice its 32 CPUs and the build was the development one, so only the counts side by side mean anything.

| the flood's clients | mode | connections | reads refused or timed out | large reads answered | small reads answered | small reads of a saved key that missed |
|---|---|---|---|---|---|---|
| pylibmc 1.6.3 | `reply` | 18,135 to 19,230 | 18,097 to 19,193 | 250 to 369 | 1,441 to 1,950 | 9 to 31 |
| pylibmc 1.6.3 | `close` | 17,226 to 19,743 | 17,196 to 19,703 | 229 to 441 | 1,233 to 2,232 | 0 |
| a script that keeps its connection | `reply` | 350 to 351 | 27,719 to 28,671 | 517 to 595 | 4,067 to 4,373 | 1 to 4 |
| a script that keeps its connection | `close` | 20,410 to 20,739 | 20,366 to 20,702 | 476 to 528 | 2,122 to 2,190 | 0 |

So with stock clients the close costs nothing that these runs can show. A client that would have kept its connection pays: its flood had 6 to 18% fewer answers, and its neighbours half as many. That is the case for `--failed-reads reply`. TLS, where a connection costs far more, was not measured.

With all three servers paused, 320 pylibmc clients each read one key in a loop. They made about 28,000 connections in 4 s with `reply`, and every read was a miss. With `close` they made about 27,000, and every read raised an error. No client ran out of ports on loopback, and none marked the gateway as down.
pylibmc 1.6.3's `get_multi` gave an empty result for each failure in both modes, as it [does when memcached dies](bugs/some-clients-hide-failures.md#calls-that-hide-a-closed-connection).

## The project's own clients

The mixed recorder runs with the default. It connects again as a new client, and fails if a durable cache gives a pipeline's last read an error line. `clients_that_connect_again_after_each_failed_read_of_a_flood_see_every_promise_kept` does that in a flood.
The black-box audit runs with the default too. The store's fault tests keep `reply`, since they hold one connection to its promises across every fault. `oncue bench` and `oncue verify` use no gateway.
