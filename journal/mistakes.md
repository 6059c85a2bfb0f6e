# Mistakes that say what they are

**The problem.** Tried as a newcomer would, four ordinary mistakes looked like something else. Two processes without a shared secret only timed out, and
`cluster status` advised draining the healthy servers. A deadline of a second ended after 20 ms. A debug build had holes on an idle machine. And a correct first start logged nine warnings.

## A wrong secret

A host answers nothing that it cannot open, and that is a promise. So the caller needs evidence from elsewhere. Only the last of these was built.

| option | |
|---|---|
| a short reply in clear | It breaks that promise, and lets a stranger find hosts and aim their replies. |
| the secret's fingerprint in the map | It goes stale with each rotation, and a program may have no map. |
| refuse a shard of foreign addresses when no secret was given | A host of the same process may not have its port yet, and a wrong secret still passes. |
| **ask the other machine's kernel** | It refuses a datagram for a port that nobody holds, and a TCP connection if it is up at all. The wire format does not change. |

Linux sends each peer only one such refusal a second, and a caller's pings use those up. So the commands stop their host first, and then knock five times in 1.5 s. A running
program cannot stop, so its one message says only "if it is running". It is printed before the call's outcome is handed over, since a first program exits on that.

Replication and health checks, which have the top rank, draw no message: servers start one after another, and would each complain of the next.

## A long deadline

A deadline could only shorten the timeout, even one that nobody had chosen. Now a client knows whether its timeout was chosen, and a deadline replaces the default. So does
that of `Page::until`, for calls that have not left, and that of a session of the store.

## A debug build

This is `examples/four_leaves.rs` with answers of 2,000 bytes, copied to a crate of its own: 60 pages of 300 calls, with the default 20 ms. One run each.

| | median page, on 32 cores | on 2 cores | pages with holes, on 2 cores |
|---|---|---|---|
| `cargo build` | 11.4 ms | 21.7 ms | 60 |
| with `opt-level = 2` under `[profile.dev.package."*"]` | 4.2 ms | 10.8 ms | 0 |

A library cannot choose its own optimisation. Longer defaults in a debug build would make a program behave otherwise in its tests than in production. So each process
says it once, with that remedy, when a call first fails. At the start it would be a warning in every clean run, and most of those have no hole.

## A clean start

The warnings were each replica's advice that its cluster had not been founded, which is the next step of the instructions. That is now information, and so is whatever a
replica waits for in its first ten seconds. What lasts longer is still a warning.
