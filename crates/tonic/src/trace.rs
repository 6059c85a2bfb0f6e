//! The trace context in gRPC's metadata is oncue's own. It travels once, in the request's trailer.

use http::{HeaderMap, HeaderName, HeaderValue};
use oncue::Trace;

static PARENT: HeaderName = HeaderName::from_static("traceparent");
static STATE: HeaderName = HeaderName::from_static("tracestate");

/// Takes the context out of a call's metadata. One that is not valid stays, as any metadata does.
pub(crate) fn take_from(headers: &mut HeaderMap) -> Option<Trace> {
    let trace: Trace = headers.get(&PARENT)?.to_str().ok()?.parse().ok()?;
    let state = Vec::from_iter(headers.get_all(&STATE).iter().flat_map(HeaderValue::to_str));
    let trace = trace.with_state(&state.join(","));
    headers.remove(&PARENT);
    headers.remove(&STATE);
    Some(trace)
}

/// Puts a request's context where gRPC's middleware looks for it.
pub(crate) fn put_in(headers: &mut HeaderMap, trace: &Trace) {
    headers.remove(&STATE);
    for (name, text) in [(&PARENT, &*trace.to_string()), (&STATE, trace.state())] {
        if let Some(value) = HeaderValue::from_str(text).ok().filter(|it| !it.is_empty()) {
            // The caller may have filled the map, and tracing must not make its call fail.
            let _ = headers.try_insert(name, value);
        }
    }
}
