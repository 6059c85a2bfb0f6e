//! A server's figures for the calls that came in batches. Its host has seen only the batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use oncue_proto::Status;
use parking_lot::Mutex;

use super::SUFFIX;
use super::format::Reply;
use crate::{ErrorCode, Stats, Times};

/// One method's.
pub(crate) struct Tally {
    name: [&'static str; 2],
    counts: Mutex<Counts>,
}

#[derive(Clone, Default)]
struct Counts {
    answered: u64,
    errors: BTreeMap<&'static str, u64>,
    panics: u64,
    refused: u64,
    latency: Times,
}

impl Tally {
    pub(crate) fn new(name: [&'static str; 2]) -> Arc<Self> {
        Arc::new(Self { name, counts: Mutex::default() })
    }

    pub(super) fn count(&self, replies: &[Reply], took: Duration) {
        let mut counts = self.counts.lock();
        for reply in replies {
            counts.refused += u64::from(*reply == Reply::Late);
            let &Reply::Response(status, _) = reply else { continue };
            match ErrorCode::of(status) {
                None => counts.answered += 1,
                Some(code) => *counts.errors.entry(code.name()).or_default() += 1,
            }
            counts.panics += u64::from(status == Status::Panicked);
            counts.latency.record(took);
        }
    }

    /// Adds the calls to their method's figures. In their service's, they replace their batches.
    pub(crate) fn add_to(&self, stats: &mut Stats) {
        let ([service, method], counts) = (self.name, self.counts.lock().clone());
        stats.panics += counts.panics;
        let Some(service) = stats.services.iter_mut().find(|it| it.name == service) else { return };
        service.answered += counts.answered;
        service.refused += counts.refused;
        counts.add_errors(&mut service.failed, &mut service.errors);
        for row in &mut service.methods {
            if row.name == method {
                row.answered += counts.answered;
                row.refused += counts.refused;
                counts.add_errors(&mut row.failed, &mut row.errors);
                row.latency.add(counts.latency.counts, counts.latency.sum_ns);
            } else if row.name.strip_suffix(SUFFIX) == Some(method) {
                service.answered -= row.answered;
            }
        }
    }
}

impl Counts {
    fn add_errors(&self, failed: &mut u64, errors: &mut BTreeMap<String, u64>) {
        for (&code, count) in &self.errors {
            *failed += count;
            *errors.entry(code.into()).or_default() += count;
        }
    }
}
