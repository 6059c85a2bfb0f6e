//! Makes the runs of a search for the capacity.

use anyhow::Result;

use super::{Observer, Progress};
use crate::measure::{CapacitySearch, Report, Try};
use crate::workload::Workload;

/// Builders that are busier than this start calls late, whatever the server does.
const BUILDER_CPU_MAX: f64 = 0.85;

/// Searches over the page rate, with one call of `measure` for each run. Reports the last run that
/// held at the capacity, or if no rate held, the last run.
pub fn find_capacity(
    workload: &Workload,
    measure: impl Fn(&Workload, Observer) -> Result<Report>,
    observer: Observer,
) -> Result<Report> {
    let mut search = CapacitySearch::new(workload.pages_per_server_per_second);
    let (mut chosen, mut tries) = (None::<Report>, Vec::new());
    while let Some(rate) = search.next_rate() {
        // With one seed for all, a rare page in its load would decide every step.
        let seed = workload.seed.wrapping_add(tries.len() as u64);
        let tried = Workload { pages_per_server_per_second: rate, seed, ..workload.clone() };
        let report = measure(&tried, observer)?;
        observer(Progress::Tried(&report));
        search.record(rate, report.slo_held);
        tries.push(Try::from(&report));
        // A broken promise is no matter of load, and a later run must not hide it.
        if report.calls.wrong > 0 {
            return Ok(Report { capacity: Some(0.0), tries, ..report });
        }
        if search.capacity() == 0.0 || search.capacity() == rate {
            chosen = Some(report);
        }
    }
    let mut chosen = chosen.expect("a search makes a first run");
    // A search ends with the miss that bounds the capacity.
    if let Some(bound) = tries.last().filter(|it| !it.slo_held)
        && bound.builder_cpu.handlers + bound.builder_cpu.transport > BUILDER_CPU_MAX
    {
        let note = "the builders ran out of CPU, so the server's own capacity may be higher";
        observer(Progress::Note(note));
        chosen.setting.notes.push(note.into());
    }
    Ok(Report { capacity: Some(search.capacity()), tries, ..chosen })
}
