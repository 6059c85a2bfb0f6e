# Three failures looked like success

**Who found them.** A model that built a feed in Rust, Python and Go as a new user would.

| how it showed | cause | fix |
|---|---|---|
| Given plain protobuf for a tonic service, `oncue call` printed a binary status and exited with 0. C callers got `ONCUE_OK`. | The server put its complaint in a gRPC status, inside a response that the transport calls a success. A caller that does not speak gRPC cannot read that. | A request that is not gRPC's fails in the transport's own way. tonic's callers get the same codes as before. |
| A version with no methods took its name from a sound one, and every call failed. | The newest process always takes the name. | The host refuses a version with no methods once one with methods has had the name, and one with methods takes the name from one without, whichever is newer. |
| `/ready` passed on a host whose service had not attached, or had exited. | Nothing asked. | It fails while any listed service has no process, on `oncue host`, `oncue serve` and an `Operator`. |

**A wrong first fix** refused every service with no methods. But a program that only makes calls attaches in just that way. To refuse one only while a sound version holds the name is not enough either: after a restart of the host the empty version can come first, and would keep the name as the newer one.

**What is left.** A program that writes oncue-tonic's undocumented envelope by hand is taken for a gRPC caller, and must read the status in the response as one does.

**Tests.** `a_request_that_is_not_grpc_fails_in_a_way_that_its_caller_knows` and `a_service_attaches_to_a_host_and_is_listed_and_called`.
