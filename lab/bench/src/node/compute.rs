//! A workload's compute services, and the spinning that stands for any handler's work.

use oncue::{Buffer, Context, Failure, Method, RawMethod, Service};

use super::waits;
use crate::clock::RunClock;
use crate::payload::ComputeRequest;
use crate::plan::{Plan, Window};
use crate::workload;

/// A longer gap between two clock readings is time in which the thread did not run.
const SPIN_STEP_NS_MAX: u64 = 1000;

const BATCHED_FROM_CALLS: f64 = 16.0;

const GUEST_WORK_NS_MAX: u32 = 5_000_000;

/// Does one service's work on one server.
pub struct Worker {
    /// No call gets more, whatever it asks for.
    work_ns_max: u32,
    clock: RunClock,
    /// The waits of requests that begin earlier are not recorded.
    measure_from_ns: u64,
    slowdowns: Vec<(Window, f64)>,
}

impl Worker {
    pub(crate) fn new(plan: &Plan, clock: &RunClock, service: usize, server: usize) -> Self {
        waits::prepare();
        Self {
            measure_from_ns: plan.measure_from_ns(),
            work_ns_max: u32::MAX,
            clock: clock.clone(),
            slowdowns: plan.slowdowns(service, server),
        }
    }

    /// For a server that the run does not own.
    pub(crate) fn guest() -> Self {
        waits::prepare();
        Self {
            work_ns_max: GUEST_WORK_NS_MAX,
            clock: RunClock::default(),
            measure_from_ns: 0,
            slowdowns: Vec::new(),
        }
    }

    /// Records how long a request has waited. A handler does this first. A batch is one request,
    /// which starts with its first call.
    pub(super) fn begin(&self, context: &Context) {
        let now = oncue::now();
        if self.clock.ns_at(now) >= self.measure_from_ns && context.place_in_batch() == 0 {
            waits::record(now - context.arrived_at());
        }
    }

    /// Uses that much of a core. Time for which the core is taken away does not count as work.
    /// Returns the work that it did, which an event may have multiplied.
    pub fn spin(&self, work_ns: u32) -> u64 {
        let on = self.slowdowns.iter().filter(|(window, _)| window.contains(self.clock.now_ns()));
        let asked_ns = f64::from(work_ns.min(self.work_ns_max));
        let work_ns = on.fold(asked_ns, |work_ns, (_, factor)| work_ns * factor) as u64;
        let (mut left_ns, mut before_ns) = (work_ns, oncue::now().as_nanos());
        while left_ns > 0 {
            let now_ns = oncue::now().as_nanos();
            left_ns = left_ns.saturating_sub((now_ns - before_ns).min(SPIN_STEP_NS_MAX));
            before_ns = now_ns;
        }
        work_ns
    }
}

/// Services are named for the life of a process.
pub(super) fn lasting(name: &str) -> &'static str {
    name.to_owned().leak()
}

pub(crate) fn compute_method(service: &str) -> RawMethod {
    Method::raw_read(lasting(service), "compute")
}

/// A service's method as its team would declare it: batched, if a page has many calls of it for
/// each server. No page does for a server of a large fleet.
pub(crate) fn planned_method(plan: &Plan, service: &workload::Service) -> RawMethod {
    let (method, size) = (compute_method(&service.name), plan.size);
    let is_crowded = service.calls_per_page >= BATCHED_FROM_CALLS * size.servers as f64;
    if size.whole_pages && is_crowded { method.batched() } else { method }
}

pub(crate) fn compute_service(name: &str, worker: Worker) -> Service {
    serve((name, compute_method(name)), worker)
}

pub(crate) fn planned_service(plan: &Plan, service: &workload::Service, worker: Worker) -> Service {
    serve((&service.name, planned_method(plan, service)), worker)
}

fn serve((name, method): (&str, RawMethod), worker: Worker) -> Service {
    Service::new(lasting(name)).handle(method, move |context, request: Buffer| {
        worker.begin(context);
        let (work_ns, answer) = ComputeRequest::answer(&request)
            .ok_or_else(|| Failure::Error("the request is shorter than its header".into()))?;
        worker.spin(work_ns);
        let mut response = Buffer::new();
        response.resize(answer.bytes, 0);
        answer.write(&mut response);
        Ok(response)
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use oncue::{Config, Host};

    use super::*;

    /// The pause stands for a core that stops after the host's last check. The host's own figure
    /// is taken before it, and stays within the limit.
    #[test]
    fn a_handler_that_begins_late_shows_a_wait_beyond_the_limit() {
        const LIMIT: Duration = Duration::from_millis(500);
        let (method, worker) = (compute_method("late"), Worker::guest());
        let service = Service::new("late").handle(method, move |context, request| {
            std::thread::sleep(LIMIT + LIMIT / 10);
            worker.begin(context);
            Ok(request)
        });
        let config = Config { core_wait_max: LIMIT, ..Config::new("127.0.0.1:0".parse().unwrap()) };
        let server = Host::bind(config.clone()).unwrap().service(service).start().unwrap();
        let caller = Host::bind(config).unwrap().start().unwrap();
        let client = caller.client().with_timeout(60 * LIMIT).with_hedging(false);
        let shard = client.shard(&[server.address()]).unwrap();
        pollster::block_on(client.call(&shard, method, Buffer::new())).into_result().unwrap();

        let wait_us = waits::recorded().recorded_quantiles().max.unwrap();
        assert!((LIMIT..60 * LIMIT).contains(&Duration::from_micros(wait_us)), "{wait_us} µs");
        assert!(Duration::from_nanos(server.stats().core_wait_max_ns) <= LIMIT);
    }
}
