# A nested call's `?` gives `UNAVAILABLE` for a write that has run

**How it showed.** A handler changed something, made a call that was refused, and returned that status. Its client saw the code that means "has not run", which gRPC's clients retry.

**Who found it.** The review of `98c567c`.

**Cause.** Only the status's `source()` told the two apart, and that does not leave the process.

**Fix.** A write's `UNAVAILABLE` becomes `INTERNAL` unless its handler made it, or said `busy()`. A status that a channel made has a source. One that came from another service is marked by the channel with the metadata
`oncue-passed-on`, which tonic keeps through `?` and across tasks. A layer's HTTP 502 or 504 counts too. Reads keep the code.

**Test.** `a_write_that_has_run_never_passes_unavailable_on_and_a_read_does`. `a_nested_refusal_is_a_refusal_only_where_the_handler_says_so` used to require the wrong code.

**Cost.** Clients no longer retry such a write by themselves, unless its handler uses `unchanged`. The time was not measured.
