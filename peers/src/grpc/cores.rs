//! Which of the server's cores each service's process runs on.

use std::ops::Range;

use oncue_bench::workload::{Distribution, Service, ServiceKind};

/// What a call costs a service beside its handler's work. Measured on `peak` and `hot-cpu`.
const CALL_US: f64 = 85.0;
const KILOBYTE_US: f64 = 2.5;

/// Gives each service cores of its own, as many as make the busiest core least busy. This is what
/// an operator would do who knew the workload exactly. With too few cores, all share them.
pub(super) fn divide(services: &[Service], cores: usize) -> Vec<Range<usize>> {
    if let Ok(split) = std::env::var("SPLIT") {
        return split
            .split(',')
            .map(|it| {
                let (a, b) = it.split_once('-').unwrap();
                a.parse().unwrap()..b.parse().unwrap()
            })
            .collect();
    }
    if cores < services.len() {
        return vec![0..cores; services.len()];
    }
    let mut shares: Vec<_> = services.iter().map(|service| (page_us(service), 1)).collect();
    for _ in services.len()..cores {
        let load = |&(page_us, count): &(f64, usize)| page_us / count as f64;
        let busiest = shares.iter_mut().max_by(|one, other| load(one).total_cmp(&load(other)));
        busiest.into_iter().for_each(|(_, count)| *count += 1);
    }
    let mut next = 0;
    let take = |(_, count)| {
        next += count;
        next - count..next
    };
    shares.into_iter().map(take).collect()
}

/// The CPU time that one page takes of a service.
fn page_us(service: &Service) -> f64 {
    let bytes = match &service.kind {
        ServiceKind::Cache(cache) => mean(&cache.value_bytes),
        ServiceKind::Compute(sizes) => mean(&sizes.request_bytes) + mean(&sizes.response_bytes),
    };
    service.calls_per_page * (CALL_US + KILOBYTE_US * bytes / 1e3 + mean(&service.work_us))
}

pub(super) fn mean(distribution: &Distribution) -> f64 {
    (0..1000).map(|step| distribution.at((f64::from(step) + 0.5) / 1e3)).sum::<f64>() / 1e3
}

#[cfg(test)]
mod tests {
    use oncue_bench::workload::Workload;

    use super::*;

    #[test]
    fn every_core_is_used_and_every_service_has_one() {
        let peak: Workload = include_str!("../../../workloads/peak.toml").parse().unwrap();
        for cores in 1..40 {
            let ranges = divide(&peak.services, cores);
            assert!(ranges.iter().all(|range| !range.is_empty() && range.end <= cores));
            assert!((0..cores).all(|core| ranges.iter().any(|range| range.contains(&core))));
        }
    }
}
