# A server that repeats an incarnation made its caller repeat nonces

**How it showed.** A forged server gave two sessions in turn one incarnation. The caller's short headers then differed only in their 64 bits of salt. The fuzzer's check had been relaxed to let that pass.

**Who found it.** The `protocol` fuzzer, and then a model that reviewed loosened tests.

**Cause.** A short header's nonce is made of the server's incarnation. A caller kept the long header for one that an open session had, and forgot it when that session closed.

**Fix.** A lane remembers the incarnations of its last 4,096 closed sessions too. The fuzzer again checks all nonces together.

**What cannot be mended here.** Two lanes or processes cannot know that they were given one incarnation, and such a server repeats its own nonces in either header. The salt is there for that, as it is for a restored image.
To derive the server's incarnation from the caller's would take the bits that stop replays. A filter that never forgets would fill up, and leave every header long.

**Test.** `a_caller_repeats_no_nonce_although_its_server_repeats_an_incarnation`, and the fuzzer's input `server_repeats_an_incarnation`.

**Cost.** Up to 64 KiB a lane, which is searched once for each new session.
