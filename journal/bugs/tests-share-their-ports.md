# Tests that run side by side got each other's datagrams

**How it showed.** `hosts_that_are_one_step_apart_in_a_rotation_drop_no_datagram` counted 90 unauthentic datagrams in one run of CI. Alone in a network namespace it passed 400 runs of 400. Beside other tests, with few ports to share, it failed 1 of 240.

**Who found it.** CI, and a model that then repeated it.

**Cause.** All tests shared loopback. A test that stops one of its hosts goes on calling that port, and the kernel may give the port to another test. Those datagrams were never captured, so this is inferred from the counts.

**Fix.** nextest starts each test through `.config/isolate`, in a network namespace of its own. A user who is not root gets one through a user namespace. Where neither is allowed, and under `cargo test`, tests still share loopback. An address for each test was the other way. It would have meant changing several hundred binds, and could not cover programs that listen on every address.

**Test.** That test, with its assertion unchanged.

**Cost.** About 18 ms for each test.
