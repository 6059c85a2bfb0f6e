//! Which of the server's cores each service's process runs on.

use std::ops::Range;

use oncue_bench::workload::{Distribution, Service, ServiceKind};

/// What a call costs a service beside its handler's work. Measured on `peak` and `hot-cpu`.
const CALL_US: f64 = 85.0;
const KILOBYTE_US: f64 = 2.5;
/// The SLO's 2 ms, less the time that a call spends outside the server.
const TIME_AT_SERVER_US: f64 = 1700.0;
const LATE_SHARE_MAX: f64 = 0.001;
/// Services that were much busier than this missed the SLO, whatever the model below said.
const BUSY_SHARE_MAX: f64 = 0.6;

/// Gives each service cores of its own, so that the first to miss the SLO does so at the highest
/// page rate. This is what an operator would do who knew the workload exactly. With too few cores,
/// all share them.
pub(super) fn divide(services: &[Service], cores: usize) -> Vec<Range<usize>> {
    if cores < services.len() {
        return vec![0..cores; services.len()];
    }
    let mut shares: Vec<_> = services.iter().map(|service| (service, 1)).collect();
    for _ in services.len()..cores {
        let rate = |&(service, count): &(&Service, usize)| pages_per_second_max(service, count);
        let weakest = shares.iter_mut().min_by(|one, other| rate(one).total_cmp(&rate(other)));
        weakest.into_iter().for_each(|(_, count)| *count += 1);
    }
    let mut next = 0;
    let take = |(_, count)| {
        next += count;
        next - count..next
    };
    shares.into_iter().map(take).collect()
}

/// Equally busy cores are not equally good: few of them, with long calls, have long queues sooner.
fn pages_per_second_max(service: &Service, cores: usize) -> f64 {
    let call_us = call_us(service);
    let load_at = |step: u32| cores as f64 * BUSY_SHARE_MAX * f64::from(step) / 1e3;
    let is_in_time = |&step: &u32| late_share(load_at(step), cores, call_us) <= LATE_SHARE_MAX;
    // If no load is light enough, the services are still ranked by their work.
    let load = load_at((1..=1000).rfind(is_in_time).unwrap_or(1));
    load * 1e6 / (call_us * service.calls_per_page)
}

/// The share of calls that wait too long in an M/M/c queue that keeps `load` of its `cores` busy.
fn late_share(load: f64, cores: usize, call_us: f64) -> f64 {
    let erlang_b = (1..=cores).fold(1.0, |b, count| load * b / (count as f64 + load * b));
    let erlang_c = erlang_b / (1.0 - load / cores as f64 * (1.0 - erlang_b));
    erlang_c * (-(cores as f64 - load) * (TIME_AT_SERVER_US - call_us) / call_us).exp()
}

/// The CPU time that one call takes of a service.
fn call_us(service: &Service) -> f64 {
    let bytes = match &service.kind {
        ServiceKind::Cache(cache) => mean(&cache.value_bytes),
        ServiceKind::Compute(sizes) => mean(&sizes.request_bytes) + mean(&sizes.response_bytes),
    };
    CALL_US + KILOBYTE_US * bytes / 1e3 + mean(&service.work_us)
}

pub(super) fn mean(distribution: &Distribution) -> f64 {
    (0..1000).map(|step| distribution.at((f64::from(step) + 0.5) / 1e3)).sum::<f64>() / 1e3
}

#[cfg(test)]
mod tests {
    use oncue_bench::workload::Workload;

    use super::*;

    #[test]
    fn each_workload_gets_the_split_that_the_journal_measured() {
        let counts = |text: &str| {
            let ranges = divide(&text.parse::<Workload>().unwrap().services, 16);
            Vec::from_iter(ranges.iter().map(Range::len))
        };
        assert_eq!(counts(include_str!("../../../../workloads/hot-cpu.toml")), [3, 2, 4, 3, 2, 2]);
        assert_eq!(counts(include_str!("../../../../workloads/steady.toml")), [4, 4, 3, 2, 2, 1]);
    }

    #[test]
    fn every_core_is_used_and_every_service_has_one() {
        let peak: Workload = include_str!("../../../../workloads/peak.toml").parse().unwrap();
        for cores in 1..40 {
            let ranges = divide(&peak.services, cores);
            assert!(ranges.iter().all(|range| !range.is_empty() && range.end <= cores));
            assert!((0..cores).all(|core| ranges.iter().any(|range| range.contains(&core))));
        }
    }
}
