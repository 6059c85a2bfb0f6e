# The gRPC gateway cannot start on the direct path

**How it showed.** On a machine with IPv6, `oncue grpc-gateway --datapath direct` said "listen on an IPv4 address", and had no flag for that socket.

**Who found it.** A model that tested the connectors of `d64d0235`. `0be6ce6b` does the same.

**Cause.** It listened on `[::]` whenever it could, and the direct path has only IPv4.

**Fix.** It does that only with plain sockets.

**Test.** `a_grpc_gateway_gives_the_direct_path_an_address_that_it_can_use`.

**Cost.** None.
