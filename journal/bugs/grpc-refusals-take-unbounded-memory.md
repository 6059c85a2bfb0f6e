# The gRPC gateway's refusals and statuses take unbounded memory

**How it showed.** Six connections that read nothing took 722 MiB of a gateway with `--buffers-mib 16`.

**Who found it.** The review of `98c567c`.

**Cause.** Refusals quoted their requests and were not charged for. A response's charge went with its message, so one that was only a status had none.

**Fix.** A refusal has 400 characters at most. Every response is charged for until its last part has been written, be that a header, its message or a trailer. A client whose refusal found no room [is not read](refusals-on-many-grpc-connections-pass-the-limit.md) until it has taken it.

**Test.** `a_refusal_quotes_little_of_its_request`, `statuses_that_are_not_read_are_charged_for`.

**Cost.** One field of each response is left out of HPACK's table, and a connection's lock is taken twice for it. Not measured.
