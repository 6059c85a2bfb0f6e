# `replace` passed for a mistyped name

**How it showed.** `oncue cluster replace so s3=ADDRESS`, for `s0`, exited with 0 if s3 was in the map already. s0 kept its replicas.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** A finished `replace` may be run again, and must pass. By then the old server has left the map without a trace, so the map cannot tell its name from one that it never had.

**Fix.** Each replacement leaves an empty note beside the map, in etcd or in the folder `MAP.replaced`. A name that the map lacks passes only with its note.

**Options that were turned down.** To fail in both cases breaks that promise. The map could name whom each server replaced, but the release before refuses a field that it does not know.

**Tests.** `a_server_that_was_never_in_the_map_cannot_be_replaced`, `a_mistyped_name_is_not_replaced_though_a_finished_replacement_may_be_repeated`.

**Cost.** A note is never deleted. To repeat a finished `replace` fails, and changes nothing, if the release before made it or its note is lost. `edits::replace` fails for any name that the map lacks, and `MapSource::replace` is the one to repeat.
