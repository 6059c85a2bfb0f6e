# Metrics count a tonic handler's errors as answers

**How it showed.** A tonic handler returned `Status::internal` 100 times, and its host reported `answered=100, failed=0`. The last finite latency bucket ended at 64 ms, though a call may take 60 s, and a program could not add its own metrics.

**Who found it.** A model that built an application as a new user would.

**Cause.** A gRPC status travels with its details and metadata inside a response that is successful to the transport. The host counted by the transport's status alone.

**Fix.** A handler can give an `ErrorCode` with its response, through `Service::handle_with_code`. The lane counts it where it counts every other outcome, and an attached service passes it to its host. The wire is unchanged.
The transport's own errors are counted under the codes that a gRPC caller gets for them, so the codes add up to `failed`.
Histograms have 24 buckets, of which the last finite one ends at 65.5 s. `Operator::with_metrics` appends a program's own text.

| other option, not built | why not |
|---|---|
| Send the status as the transport's error | That carries only text, so details and metadata would need a second encoding. |
| Count in `oncue-tonic` | An attached service's counts would be in the wrong process. They would also include responses that the lane drops, such as a late one or a read that must run again. |
| A new variant of `Failure` | It would break programs that match on that type. |
| Let programs add to `metrics::Page` | Their names would begin with `oncue_`, and they could not use the library that they already have. |

**Test.** `errors_are_served_by_their_codes_beside_the_programs_own_metrics`, `an_attached_services_errors_are_counted_by_their_codes` and `the_buckets_reach_the_longest_timeout`.

**Cost.** Each method takes 200 more bytes on each lane, and a tonic response's status is looked up once. That was not timed. Each histogram has ten more series, and each service sixteen.

**Not done.** A caller has no figures for each method that it calls, nor for the reasons for `Busy`. Counting them would add a look-up by method to every call.
