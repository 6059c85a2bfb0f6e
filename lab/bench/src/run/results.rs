//! Gathers what the nodes and the rig counted into a report.

use std::cmp::Reverse;

use anyhow::{Context, Result};
use oncue_rig::Process;

use super::Options;
use super::faults::FaultLog;
use super::fleet::Fleet;
use super::layout::Layout;
use super::links::LinkFigures;
use super::member::Member;
use super::running::Visited;
use crate::load::load_history;
use crate::measure::{Report, Setting, Slo, Tally};
use crate::node::{CoreSpec, Usage};

/// The fields of a report that only oncue's own hosts can fill in.
const NOT_MEASURED_OF_PEERS: &[&str] = &[
    "grants",
    "prefix",
    "lending",
    "core_wait_max_us",
    "handler_wait_us",
    "refused_after_admission",
    "calls_per_send",
    "core_moves_per_second",
    "stall_share",
    "socket_drops",
    "server_counters",
    "builder_counters",
];

/// What was seen from outside the run's own nodes.
pub(super) struct Watched {
    pub(super) links: Option<LinkFigures>,
    pub(super) steal_share: Option<f64>,
    pub(super) faults: FaultLog,
    /// What the servers of a running cluster did.
    pub(super) visited: Option<Visited>,
}

impl Fleet {
    pub(super) fn report(
        &self,
        layout: Layout,
        options: &Options,
        Watched { links, steal_share, faults, visited }: Watched,
    ) -> Result<Report> {
        let tally = self.checked_tally(options.slo)?;
        let mut figures = self
            .servers()
            .map(Member::usage)
            .chain(visited.iter().map(|it| it.usage.clone()))
            .sum::<Usage>()
            .figures();
        let builders: Usage = self.builders().map(Member::usage).sum();
        (figures.builder_cpu, figures.builder_counters) = (builders.cpu(), builders.totals);
        figures.server_rss_mb =
            self.server_rss_bytes_max(visited.as_ref()) as f64 / f64::from(1 << 20);
        figures.copy_writes = self.servers().map(|it| it.status(|it| it.copy_writes)).sum();
        let gaps = self.builders().flat_map(|builder| builder.status(|it| it.write_gaps.clone()));
        figures.write_gaps = gaps.collect();
        figures.write_gaps.sort_by(|one, other| other.ms.total_cmp(&one.ms));
        figures.write_gap_max_ms = figures.write_gaps.first().map(|gap| gap.ms);
        figures.server_cpu_us_per_call = visited.map(|visited| visited.cpu_us_per_call);
        figures.steal_share = steal_share;
        if let Some(links) = links {
            figures.link = links.shares;
            figures.port_drops = links.port_drops;
            figures.socket_drops = links.socket_drops;
        }
        // A server that was killed has lost the start of its own.
        let timelines = self.servers().map(|server| server.status(|it| it.timeline.clone()));
        figures.server_timeline =
            timelines.min_by_key(|it| Reverse(it.seconds.len())).unwrap_or_default();
        let mut setting = self.setting(layout, faults);
        if let Some(peer) = options.peer {
            (setting.system, setting.encrypted) = (peer, false);
            figures.not_measured = NOT_MEASURED_OF_PEERS;
        }
        Ok(Report::new(&self.plan, options.slo, setting, &tally, figures))
    }

    fn server_rss_bytes_max(&self, visited: Option<&Visited>) -> u64 {
        let own = self.servers().map(|server| {
            let of_peer = server.status(|status| status.rss_bytes);
            of_peer.unwrap_or_else(|| server.with_process(Process::peak_rss_bytes))
        });
        own.chain(visited.map(|visited| visited.rss_bytes_max)).max().unwrap_or(0)
    }

    /// All builders' tallies, with whatever the history checker finds in their records.
    fn checked_tally(&self, slo: Slo) -> Result<Tally> {
        let (mut tally, mut records) = (Tally::new(&self.plan, slo), Vec::new());
        for builder in self.builders() {
            tally.merge(&builder.status(|status| status.tally.take()).expect("it has finished"));
            load_history(&builder.spec.folder, &mut records)
                .with_context(|| format!("cannot read what {} recorded", builder.name))?;
        }
        if let Some(cluster) = &self.running {
            cluster.read_back(&self.plan, &self.clock, &mut records)?;
        }
        let (count, findings) = (records.len(), oncue_history::check(records));
        tally.add_history(
            count as u64,
            findings.count(),
            findings.examples().iter().map(ToString::to_string),
        );
        Ok(tally)
    }

    fn setting(&self, mut layout: Layout, faults: FaultLog) -> Setting {
        let (size, spec) = (self.plan.size, &self.members[0].spec);
        let effects = self.plan.workload.events.iter().map(|event| &event.effect);
        let unsupported =
            effects.filter(|effect| !self.supports(effect)).map(|effect| effect.kind());
        if !faults.never_made.is_empty() {
            layout.notes.push("some faults were still waiting for a safe server at the end".into());
        }
        if !spec.policies.hedging {
            layout.notes.push("no read was hedged".into());
        }
        let builders =
            layout.seats.iter().filter(|seat| seat.page_weight > 0 && !seat.holds_replicas);
        let count = builders.clone().map(|seat| seat.builders.max(1)).sum();
        Setting {
            system: "oncue",
            rig: layout.rig,
            servers: size.servers,
            cores: size.cores,
            builders: count,
            callers: self.plan.callers_among(count),
            bundles: self.plan.workload.bundling,
            copies: self.plan.placement().copies(),
            builder_cores: builders.map(|seat| seat.cores.count()).sum(),
            pinned: matches!(spec.cores, CoreSpec::Pinned(_)),
            shaped: self.network.is_shaped()
                || self.running.as_ref().is_some_and(|cluster| cluster.is_shaped),
            // A host has no way to send in clear.
            encrypted: true,
            datapath: spec.policies.datapath.clone(),
            grants: spec.policies.grants.clone(),
            prefix: spec.policies.prefix.clone(),
            lending: spec.policies.lending.clone(),
            attached: spec.policies.attached,
            skipped_events: unsupported
                .chain(faults.never_made)
                .chain(layout.skipped_events)
                .collect(),
            faults: faults.made,
            notes: layout.notes,
        }
    }
}
