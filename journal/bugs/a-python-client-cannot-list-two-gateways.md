# A Python client cannot list two gateways

**How it showed.** With the target `ipv4:A:P,B:P`, each of grpcio's calls was reset.

**Who found it.** A model that wrote none of the code found it.

**Cause.** grpcio sends the whole list as `:authority`, and h2 resets a request whose authority it cannot parse. It has no setting for that.

**Fix.** The gateway already follows each client's HPACK. After a comma in an authority it now replaces colons, brackets and percent signs with `_`. Lengths stay the same, so both sides' tables stay in step.

**Test.** `only_an_authority_that_is_a_list_is_changed_however_the_bytes_are_cut`.

**Cost.** A server sees the changed list in `x-forwarded-host`. A list in Huffman's code is not mended, and grpcio does not send one.
