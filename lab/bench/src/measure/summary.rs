//! A report, for people.

use std::fmt::{Display, Formatter, Result};

use console::style;

use super::{Quantiles, Report};

impl Display for Report {
    fn fmt(&self, out: &mut Formatter) -> Result {
        self.write_setting(out)?;
        self.write_latencies(out)?;
        self.write_resources(out)?;
        self.write_verdict(out)
    }
}

impl Report {
    fn write_setting(&self, out: &mut Formatter) -> Result {
        let (setting, calls) = (&self.setting, &self.calls);
        writeln!(
            out,
            "{}, {} on a {}: {} × {} {} cores, {} × builder, {}, seed {}",
            style(setting.system).bold(),
            style(&self.workload).bold(),
            setting.rig,
            setting.servers,
            setting.cores,
            if setting.pinned { "pinned" } else { "shared" },
            setting.builders,
            if setting.shaped { "shaped links" } else { "unshaped links" },
            self.seed,
        )?;
        writeln!(
            out,
            "{} calls in {} s: {} answered, {} refused, {} timed out, {} unresolved",
            calls.offered,
            self.seconds,
            calls.responses,
            calls.refusals,
            calls.timeouts,
            calls.unresolved,
        )?;
        if calls.never_sent > 0 {
            writeln!(out, "The generator never sent {} of those that timed out", calls.never_sent)?;
        }
        if setting.rig == "sim" {
            writeln!(out, "{}", style("Every figure here is simulated.").yellow())?;
        }
        if !setting.skipped_events.is_empty() {
            writeln!(
                out,
                "Skipped events: {}",
                Vec::from_iter(setting.skipped_events.clone()).join(", ")
            )?;
        }
        calls
            .wrong_examples
            .iter()
            .try_for_each(|why| writeln!(out, "{} {why}", style("Wrong:").red()))
    }

    fn write_latencies(&self, out: &mut Formatter) -> Result {
        let heading =
            format!("{:<20}{:>9}{:>9}{:>9}{:>9}", "Latency, µs", "p50", "p99", "p99.9", "max");
        writeln!(out, "\n{}", style(heading).bold())?;
        let calls = &self.calls;
        write_row(out, "calls", calls.latency_us)?;
        for (name, service) in &calls.services {
            write_row(out, &format!("  {name}"), service.latency_us)?;
        }
        write_row(out, "  writes", calls.write_latency_us)?;
        if let Some(pages) = calls.page_latency_us {
            write_row(out, "whole pages", pages)?;
        }
        if calls.refusals > 0 {
            write_row(out, "refusals", calls.refusal_latency_us)?;
        }
        if !self.servers.not_measured.contains(&"handler_wait_us") {
            write_row(out, "wait for a handler", self.servers.handler_wait_us)?;
        }
        write_row(out, "generator's lateness", calls.generator_lateness_us)
    }

    fn write_resources(&self, out: &mut Formatter) -> Result {
        let servers = &self.servers;
        let percent = |share: f64| format!("{:.1}%", share * 100.0);
        let if_measured = |field, text: String| {
            if servers.not_measured.contains(&field) { String::new() } else { text }
        };
        let stalled =
            if_measured("stall_share", format!(", {} stalled", percent(servers.stall_share)));
        writeln!(
            out,
            "\nCPU    {} handlers, {} transport, {} polling{stalled}",
            percent(servers.cpu.handlers),
            percent(servers.cpu.transport),
            percent(servers.cpu.polling),
        )?;
        if self.setting.rig == "builder" {
            let cpu = servers.builder_cpu;
            let busy = percent(cpu.handlers + cpu.transport);
            writeln!(
                out,
                "       of the cores that play the servers; the builder's were {busy} busy"
            )?;
        }
        if let Some(share) = servers.steal_share.filter(|&share| share >= 0.005) {
            writeln!(out, "       the hypervisor took {} of this machine's time", percent(share))?;
        }
        if self.setting.shaped {
            let (inward, outward) = (percent(servers.link.inward), percent(servers.link.outward));
            let sockets =
                if_measured("socket_drops", format!(", {} at sockets", servers.socket_drops));
            let drops = format!("{} at ports{sockets}", servers.port_drops);
            writeln!(out, "Link   {inward} in, {outward} out; packets dropped: {drops}")?;
        }
        match servers.write_gap_max_ms {
            Some(gap_ms) => writeln!(out, "Writes stopped on a shard for at most {gap_ms:.0} ms"),
            None => Ok(()),
        }
    }

    fn write_verdict(&self, out: &mut Formatter) -> Result {
        writeln!(out)?;
        for check in &self.slo_checks {
            let mark = if check.held { style("ok  ").green() } else { style("MISS").red() };
            let wanted = style(&check.wanted).dim();
            writeln!(out, "{mark} {:<30}{:>10}  {wanted}", check.what, check.measured)?;
        }
        let verdict = if self.slo_held { style("held").green() } else { style("was missed").red() };
        let rate = self.pages_per_server_per_second;
        write!(
            out,
            "\nThe SLO {} at {rate:.0} pages a second for each full-size server.",
            verdict.bold()
        )?;
        match self.capacity {
            Some(capacity) => write!(out, "\nCapacity: {:.0}", style(capacity).bold()),
            None => Ok(()),
        }
    }
}

fn write_row(out: &mut Formatter, name: &str, quantiles: Quantiles) -> Result {
    write!(out, "{name:<20}")?;
    for quantile in [quantiles.p50, quantiles.p99, quantiles.p999, quantiles.max] {
        write!(out, "{:>9}", quantile.map_or("-".into(), |latency_us| latency_us.to_string()))?;
    }
    writeln!(out)
}
