//! Runs side by side, in words and numbers.

use comfy_table::{CellAlignment, Table, TableComponent, presets::NOTHING};

use crate::axis::{duration, number, percent};
use crate::run::Run;

/// A row's name, and its cell for one run.
type Row = (&'static str, fn(&Run) -> Option<String>);

const ROWS: &[Row] = &[
    ("system", |run| Some(run.system.clone())),
    ("workload", |run| Some(run.workload.clone())),
    ("rig", |run| Some(format!("{}, {} × {} cores", run.rig, run.servers, run.cores))),
    ("links", |run| Some(if run.shaped { "shaped" } else { "unshaped" }.into())),
    ("encrypted", |run| Some(yes_or_no(run.encrypted))),
    ("limit for a call", |run| Some(duration(run.slo_us))),
    ("capacity", |run| run.capacity.map(|capacity| number(capacity.round()))),
    ("pages a second", |run| Some(number(run.result.rate.round()))),
    ("SLO held", |run| Some(yes_or_no(run.result.slo_held))),
    ("calls within the limit", |run| Some(fine_percent(run.result.within_slo))),
    ("p50", |run| Some(latency(run.result.latency_us.p50))),
    ("p99", |run| Some(latency(run.result.latency_us.p99))),
    ("p99.9", |run| Some(latency(run.result.latency_us.p999))),
    ("refused", |run| Some(number(run.refusals as f64))),
    ("timed out", |run| Some(number(run.timeouts as f64))),
    ("wrong", |run| Some(number(run.wrong as f64))),
    ("CPU in handlers", |run| Some(percent(run.result.cpu.handlers))),
    ("CPU in transport", |run| Some(percent(run.result.cpu.transport))),
    ("transport for a call", |run| {
        let core_seconds =
            run.result.cpu.transport * (run.servers * run.cores) as f64 * run.seconds;
        (run.offered > 0).then(|| format!("{:.1} µs", core_seconds * 1e6 / run.offered as f64))
    }),
    ("link in", |run| run.shaped.then(|| percent(run.result.link.inward))),
    ("link out", |run| run.shaped.then(|| percent(run.result.link.outward))),
    ("memory", |run| {
        run.server_rss_mb.filter(|&mb| mb > 0.0).map(|mb| format!("{} MiB", number(mb.round())))
    }),
    ("builders' CPU", |run| Some(percent(run.result.builder_cpu.busy()))),
    ("taken by the hypervisor", |run| run.result.steal_share.map(percent)),
];

fn yes_or_no(is_so: bool) -> String {
    if is_so { "yes" } else { "no" }.into()
}

/// Rounded down, so that a near miss never looks like a pass.
pub(crate) fn fine_percent(share: f64) -> String {
    format!("{:.3}%", (share * 1e5).floor() / 1e3)
}

pub(crate) fn latency(us: Option<f64>) -> String {
    us.map_or("no answer".into(), duration)
}

/// A heading, and then each row that any run has a figure for.
pub(crate) fn rows(runs: &[Run]) -> Vec<Vec<String>> {
    let row = |name: &str, cell: &dyn Fn(&Run) -> Option<String>| {
        let cells = runs.iter().map(|run| cell(run).unwrap_or("-".into()));
        let is_used = runs.iter().any(|run| cell(run).is_some());
        is_used.then(|| [name.into()].into_iter().chain(cells).collect())
    };
    let mut rows = vec![row("", &|run| Some(run.label()))];
    for (name, cell) in ROWS {
        rows.push(row(name, cell));
        if *name == "capacity" && runs.len() > 1 {
            rows.push(row("against the first", &|run| {
                let first = runs[0].capacity.filter(|&first| first > 0.0)?;
                Some(format!("{:.2}×", run.capacity? / first))
            }));
        }
    }
    rows.into_iter().flatten().collect()
}

/// A column for each run.
pub fn terminal_table(runs: &[Run]) -> String {
    let (mut table, mut rows) = (Table::new(), rows(runs).into_iter());
    table.load_preset(NOTHING).set_style(TableComponent::HeaderLines, '─');
    table.set_header(rows.next().unwrap_or_default()).add_rows(rows);
    for column in table.column_iter_mut().skip(1) {
        column.set_cell_alignment(CellAlignment::Right);
    }
    table.trim_fmt()
}
