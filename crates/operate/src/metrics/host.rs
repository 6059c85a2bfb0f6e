//! The names of a host's figures.

use oncue::{CallStats, ErrorCode, MethodStats, ServiceStats, Stats, StreamStats};

use super::{Page, seconds};

const ERRORS: &str = "Failed requests, by their gRPC status code.";

impl Page {
    /// All that a host knows of itself and of its services.
    pub fn of(stats: &Stats) -> Self {
        let mut page = Self::default();
        page.gauge("cores", "Threads that carry calls.", &[], stats.cores as f64);
        let help = "Bytes granted and not yet received.";
        page.gauge("granted_bytes", help, &[], stats.granted_bytes as f64);
        for (name, help, value) in stats.figures() {
            let (name, value) = match name.strip_suffix("_ns") {
                Some(stem) => (format!("{stem}_seconds"), seconds(value)),
                None => (name.into(), value as f64),
            };
            let add = if name.contains("_max") { Self::gauge } else { Self::counter };
            add(&mut page, &name, help.trim(), &[], value);
        }
        for service in &stats.services {
            page.add_state(service);
            page.add_totals(service);
            service.streams.inspect(|streams| page.add_streams(&service.name, streams));
            service.methods.iter().for_each(|method| page.add_method(&service.name, method));
        }
        stats.calls.iter().for_each(|calls| page.add_calls(calls));
        page
    }

    fn add_calls(&mut self, calls: &CallStats) {
        let labels = [("service", &*calls.service), ("method", &calls.method)];
        let mut add = |name, help, label, count: u64| {
            self.counter(name, help, &[labels[0], labels[1], label], count as f64)
        };
        for (outcome, count) in [
            ("response", calls.responses),
            ("busy", calls.busy.values().sum()),
            ("timeout", calls.timeouts),
            ("cancelled", calls.cancelled),
        ] {
            add("client_calls", "Calls made, by how they ended.", ("outcome", outcome), count);
        }
        for (code, &count) in &calls.errors {
            let help = "Responses that were errors, by their gRPC status code.";
            add("client_errors", help, ("code", code), count);
        }
        for (reason, &count) in &calls.busy {
            add(
                "client_busy",
                "Calls that were refused, by the reason.",
                ("reason", reason),
                count,
            );
        }
        let help = "From a call being handed to the host to its response or its timeout.";
        self.histogram("client_latency_seconds", help, &labels, &calls.latency);
    }

    fn add_state(&mut self, service: &ServiceStats) {
        let mut add = |name: &str, help, value| {
            self.gauge(&format!("service_{name}"), help, &[("service", &service.name)], value)
        };
        add("cores", "The cores that it can count on now.", service.cores);
        add("backlog_seconds", "Work granted, queued or running.", seconds(service.backlog_ns));
        let start = seconds(service.predicted_start_ns);
        add("predicted_start_seconds", "When one more request would start.", start);
        let prefix = service.prefix_bytes.into();
        add("prefix_bytes", "How much of a request may come without a grant.", prefix);
    }

    fn add_streams(&mut self, service: &str, streams: &StreamStats) {
        let label = ("service", service);
        self.gauge("service_open_streams", "Streams that are open.", &[label], streams.open as f64);
        let StreamStats { started, refused, lost, .. } = *streams;
        for (event, count) in [("started", started), ("refused", refused), ("lost", lost)] {
            let help = "Streams that have started, were refused as too many, or were lost.";
            self.counter("service_streams", help, &[label, ("event", event)], count as f64);
        }
    }

    fn add_method(&mut self, service: &str, method: &MethodStats) {
        let labels = [("service", service), ("method", &method.name)];
        let outcomes = [
            ("answered", method.answered),
            ("failed", method.failed),
            ("refused", method.refused),
            ("redirected", method.redirected),
            ("abandoned", method.abandoned),
        ];
        for (outcome, count) in outcomes {
            let labels = [labels[0], labels[1], ("outcome", outcome)];
            self.counter("method_requests", "Requests, by how they ended.", &labels, count as f64);
        }
        for (code, &count) in &method.errors {
            let labels = [labels[0], labels[1], ("code", code)];
            self.counter("method_errors", ERRORS, &labels, count as f64);
        }
        let help = "The core time that one turn of its handler has lately taken.";
        self.gauge("method_cost_seconds", help, &labels, seconds(method.cost_ns));
        let help =
            "From a request's first datagram reaching the kernel to its response being sent.";
        self.histogram("method_latency_seconds", help, &labels, &method.latency);
    }

    fn add_totals(&mut self, service: &ServiceStats) {
        let label = ("service", &*service.name);
        let outcomes = [
            ("answered", service.answered),
            ("failed", service.failed),
            ("refused", service.refused),
            ("redirected", service.redirected),
            ("abandoned", service.abandoned),
        ];
        for (outcome, count) in outcomes {
            let labels = [label, ("outcome", outcome)];
            self.counter("service_requests", "Requests, by how they ended.", &labels, count as f64);
        }
        // Prometheus misses a series' first increase unless it has seen the zero.
        for code in ErrorCode::all().map(ErrorCode::name) {
            let count = service.errors.get(code).copied().unwrap_or(0);
            self.counter("service_errors", ERRORS, &[label, ("code", code)], count as f64);
        }
        let help = "Grants given for its requests' bytes.";
        self.counter("service_grants", help, &[label], service.grants as f64);
        let help = "Its own calls that failed because the host held too much for it already.";
        self.counter("service_calls_turned_away", help, &[label], service.calls_turned_away as f64);
        let help = "Core time used. Its rate is the cores that the service holds.";
        self.counter("service_cpu_seconds", help, &[label], seconds(service.used_ns));
        let help =
            "From a request's first datagram reaching the kernel to its response being sent.";
        self.histogram("service_latency_seconds", help, &[label], &service.latency);
        let help = "From a request's last byte reaching the kernel to its handler starting.";
        self.histogram("service_core_wait_seconds", help, &[label], &service.core_wait);
    }
}
