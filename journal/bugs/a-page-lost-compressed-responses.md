# A page lost compressed responses

**How it showed.** A grpcio server with `compression=Gzip` answered lone calls well. In a page the same call ran, and ended as `INTERNAL`. A review found three smaller faults nearby: a binary field whose values were joined by commas was dropped, a status text that was not UTF-8 was replaced, and a compressed page was refused without `grpc-accept-encoding`.

**Who found it.** A model that wrote none of the code.

**Cause.** The gateway only left out `grpc-accept-encoding`, which grpcio ignores. It read fields and texts with tonic, which is stricter than gRPC's specification.

**Fix.** `WholeBody::message` inflates gzip and deflate, up to the limit on a message. Joined values are split, a bad text is kept with replacement characters, and a refusal names `identity`.

**Tests.** `a_compressed_message_is_read_whole_and_within_the_limit_or_not_at_all`, `a_text_that_is_badly_encoded_is_kept` and `binary_values_that_are_joined_by_commas_are_split`.

**Cost.** `oncue-tonic` depends on `flate2`.
