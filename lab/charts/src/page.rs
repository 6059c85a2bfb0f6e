//! HTML pages that stand alone.

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::axis::{duration, number, percent};
use crate::run::{Quantiles, Run};
use crate::table::{fine_percent, latency, rows};
use crate::{over_load, over_time};

/// With more of the machine's time taken than this, a tail says more about the hypervisor.
const STEAL_SHARE_MAX: f64 = 0.02;

/// Everything about one run, or one search.
pub fn report_page(run: &Run) -> Result<String> {
    let (runs, is_search) = (std::slice::from_ref(run), !run.tries.is_empty());
    let mut over_time = vec![over_time::calls(run)?, over_time::misses(run)?];
    if !run.server_timeline.seconds.is_empty() {
        over_time.push(over_time::cpu(run)?);
    }
    let services = over_time::services(run)?;
    let body = html! {
        p.quiet { (setting(run)) }
        (warnings(runs))
        (headline(run))
        @if is_search {
            h2 { "The search" }
            (against_load(runs)?)
            (tries(run))
        } @else {
            p.quiet {
                "This is one load. For latency against load, add --find-capacity, "
                "or give several runs to oncue compare."
            }
        }
        h2 { "At " (number(run.result.rate.round())) " pages a second" }
        (pictures([over_load::tail(runs)?]))
        .pair { (checks(run)) (service_latencies(run)) }
        h2 { "Over time" }
        .pair { @for picture in over_time { (PreEscaped(picture)) } (meters(run)) }
        @if !services.is_empty() {
            h2 { "Services" }
            p.quiet {
                "Of one server. Cores are those used in each period. "
                "Queued work is what was granted, waiting or running as the period ended."
            }
            (pictures(services))
        }
    };
    Ok(page(&over_load::title(&format!("{} on {}", run.system, run.workload), runs), body))
}

/// Runs side by side.
pub fn comparison_page(runs: &[Run]) -> Result<String> {
    let rows = rows(runs);
    let body = html! {
        (warnings(runs))
        (against_load(runs)?)
        (pictures([over_load::tail(runs)?]))
        table {
            tr { @for cell in &rows[0] { th { (cell) } } }
            @for row in &rows[1..] { tr { @for cell in row { td { (cell) } } } }
        }
    };
    let mut names: Vec<_> = runs.iter().map(Run::label).collect();
    names.dedup();
    Ok(page(&names.join(" · "), body))
}

fn page(title: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { (title) }
            style { (PreEscaped(include_str!("page.css"))) }
            body { h1 { (title) } (body) }
        }
    };
    page.into_string()
}

fn pictures(pictures: impl IntoIterator<Item = String>) -> Markup {
    html! { .pair { @for picture in pictures { (PreEscaped(picture)) } } }
}

fn against_load(runs: &[Run]) -> Result<Markup> {
    let mut all = vec![over_load::latency_against_load(runs)?, over_load::cpu_against_load(runs)?];
    if runs.iter().any(|run| run.shaped) {
        all.push(over_load::link_against_load(runs)?);
    }
    Ok(pictures(all))
}

fn setting(run: &Run) -> String {
    let Run { rig, servers, cores, builders, seconds, seed, .. } = run;
    let links = if run.shaped { "shaped links" } else { "unshaped links" };
    let secrecy = if run.encrypted { "encrypted" } else { "not encrypted" };
    let builders = number(*builders as f64);
    format!(
        "{rig} · {servers} × {cores} cores · {builders} builders · {links} · {secrecy} · \
         {seconds} s · seed {seed}"
    )
}

fn warnings(runs: &[Run]) -> Markup {
    let mut lines = Vec::new();
    for run in runs {
        let steals = run.points().iter().filter_map(|point| point.steal_share);
        let steal = steals.reduce(f64::max).filter(|&share| share > STEAL_SHARE_MAX);
        let steal = steal
            .map(|it| format!("the hypervisor took up to {} of the machine's time", percent(it)));
        let skipped = run.skipped_events.iter().map(|kind| format!("`{kind}` events were skipped"));
        let whose = if runs.len() > 1 { format!("{}: ", run.label()) } else { String::new() };
        for line in run.notes.iter().cloned().chain(skipped).chain(steal) {
            let line = whose.clone() + &line;
            if !lines.contains(&line) {
                lines.push(line);
            }
        }
    }
    html! { @if !lines.is_empty() { ul.notes { @for line in lines { li { (line) } } } } }
}

fn headline(run: &Run) -> Markup {
    let result = &run.result;
    html! {
        .headline {
            @match run.capacity {
                Some(capacity) => div {
                    b { (number(capacity.round())) } "capacity, pages a second"
                },
                None => div { b { (number(result.rate.round())) } "pages a second, offered" },
            }
            div { b { (verdict(result.slo_held)) } "the SLO" }
            div {
                b { (fine_percent(result.within_slo)) } "of calls within " (duration(run.slo_us))
            }
            div { b { (latency(result.latency_us.p999)) } "99.9th percentile" }
            div { b { (number(run.wrong as f64)) } "wrong answers" }
        }
    }
}

fn verdict(held: bool) -> Markup {
    html! { @if held { span.held { "held" } } @else { span.missed { "missed" } } }
}

fn quantile_cells(latency_us: Quantiles) -> Markup {
    html! { @for us in [latency_us.p50, latency_us.p99, latency_us.p999] { td { (latency(us)) } } }
}

fn tries(run: &Run) -> Markup {
    html! {
        table {
            tr {
                th { "pages a second" } th { "p50" } th { "p99" } th { "p99.9" }
                th { "CPU" } th { "builders' CPU" } th { "SLO" } th { "first miss" }
            }
            @for point in &run.tries {
                tr {
                    td { (number(point.rate.round())) }
                    (quantile_cells(point.latency_us))
                    td { (percent(point.cpu.busy())) }
                    td { (percent(point.builder_cpu.busy())) }
                    td { (verdict(point.slo_held)) }
                    td.quiet { (point.missed.first().map_or("", String::as_str)) }
                }
            }
        }
    }
}

fn checks(run: &Run) -> Markup {
    html! {
        table {
            tr { th { "condition" } th { "measured" } th { "wanted" } }
            @for check in &run.slo_checks {
                tr {
                    td.indented { (check.what) }
                    td.missed[!check.held] { (check.measured) }
                    td.quiet { (check.wanted) }
                }
            }
        }
    }
}

fn service_latencies(run: &Run) -> Markup {
    html! {
        table {
            tr { th { "service" } th { "calls" } th { "p50" } th { "p99" } th { "p99.9" } }
            @for (name, service) in &run.services {
                tr {
                    td { (name) }
                    td { (number(service.offered as f64)) }
                    (quantile_cells(service.latency_us))
                }
            }
            tr {
                td { "all" }
                td { (number(run.offered as f64)) }
                (quantile_cells(run.result.latency_us))
            }
        }
    }
}

fn meters(run: &Run) -> Markup {
    let (cpu, link) = (&run.result.cpu, &run.result.link);
    let mut shares = vec![("CPU in handlers", cpu.handlers), ("CPU in transport", cpu.transport)];
    shares.extend(
        [("link in", link.inward), ("link out", link.outward)].iter().filter(|_| run.shaped),
    );
    shares.push(("builders' CPU", run.result.builder_cpu.busy()));
    html! {
        table {
            tr { th { "over the whole run" } th {} th {} }
            @for (name, share) in shares {
                tr {
                    td { (name) }
                    td { .meter { div style={ "width:" (percent(share.min(1.0))) } {} } }
                    td { (percent(share)) }
                }
            }
        }
    }
}
