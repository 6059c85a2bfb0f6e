# A native handler runs on a gRPC request

**How it showed.** A gRPC client called a native `raw_write` method through the gateway. The handler ran with the path, the headers and the framing as its request. A typed method failed with advice to use the same types.

**Who found it.** A model that wrote none of the code found it.

**Cause.** Both kinds of method have the same name on the wire, and only the tonic side checked the layout.

**Fix.** A native method answers as an unknown one if its request begins with that method's own path and gRPC's headers, in the envelope's layout. A native stream does so if it is opened with a head.
A mark in the trailer, or another name on the wire, would be exact. But hosts of the last release would refuse the first and not know the second, and its gateways send neither.

**Test.** `no_native_handler_runs_on_a_grpc_request`, `a_native_request_may_begin_with_a_path`.

**Cost.** Each native request's first bytes are looked at. A raw request that is itself a gRPC envelope for that very method is refused.
