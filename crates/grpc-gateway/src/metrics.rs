//! What a gateway tells Prometheus.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use http::HeaderMap;
use oncue::ErrorCode;
use oncue_operate::metrics::{Durations, Page};
use tonic::Code;

use crate::Shared;
use crate::page::Tally;

#[derive(Default)]
pub(crate) struct Counts {
    pub(crate) open_connections: AtomicU64,
    pub(crate) connections: AtomicU64,
    pub(crate) failed_handshakes: AtomicU64,
    /// By their codes' numbers, from `OK`.
    calls: [AtomicU64; 1 + ErrorCode::COUNT],
    call_times: Durations,
    pub(crate) page_times: Durations,
    pub(crate) pages: Tally,
}

impl Counts {
    /// One that is not gRPC's has no status, and counts as unknown.
    pub(crate) fn count_call(&self, fields: [&HeaderMap; 2], took: Duration) {
        let status = fields.into_iter().find_map(|fields| fields.get("grpc-status"));
        let code = status.map_or(Code::Unknown, |status| Code::from_bytes(status.as_bytes()));
        self.count_code(code);
        self.call_times.record(took);
    }

    pub(crate) fn count_code(&self, code: Code) {
        self.calls[code as usize].fetch_add(1, Relaxed);
    }
}

/// A view of a running gateway. Made by [`Gateway::monitor`](crate::Gateway::monitor).
#[derive(Clone)]
pub struct Monitor(pub(crate) Arc<Shared>);

impl Monitor {
    /// Its figures. None has a label that a client chooses.
    pub fn metrics(&self) -> Page {
        let (mut page, Shared { counts, limits, memory, turned_away, .. }) =
            (Page::default(), &*self.0);
        let read = |count: &AtomicU64| count.load(Relaxed) as f64;
        for (name, help, value) in [
            ("curr_connections", "Connections that are open.", read(&counts.open_connections)),
            ("max_connections", "The limit on those.", limits.connections as f64),
            ("buffer_bytes", "The memory that calls hold.", memory.used_bytes() as f64),
            ("max_buffer_bytes", "The limit on that.", limits.buffer_bytes as f64),
        ] {
            page.gauge(&format!("gateway_{name}"), help, &[], value);
        }
        for (name, help, count) in [
            ("total_connections", "Connections that were served.", &counts.connections),
            ("rejected_connections", "Connections beyond the limit.", turned_away),
            ("ssl_handshake_errors", "TLS handshakes that failed.", &counts.failed_handshakes),
        ] {
            page.counter(&format!("gateway_{name}"), help, &[], read(count));
        }
        let codes = std::iter::once("OK").chain(ErrorCode::all().map(ErrorCode::name));
        for (code, count) in codes.zip(&counts.calls) {
            let help = "Calls whose clients waited for their end, by their status code.";
            page.counter("gateway_calls", help, &[("code", code)], read(count));
        }
        let help = "From a call's metadata being read to its response being ready.";
        page.histogram("gateway_call_seconds", help, &[], &counts.call_times.read());
        let help = "From a page's metadata being read to its last call or read having ended.";
        page.histogram("gateway_page_seconds", help, &[], &counts.page_times.read());
        counts.pages.add_to(&mut page);
        page
    }
}
