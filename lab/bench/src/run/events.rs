//! The events that come from outside the nodes: busy cores and harmed packets.

use std::collections::BTreeSet;

use anyhow::Result;
use oncue_rig::Hog;

use super::fleet::Fleet;
use crate::node::CoreSpec;
use crate::plan::Window;
use crate::workload::{Effect, Fault, Loss};

impl Fleet {
    /// Whether this rig can make an event happen.
    pub(super) fn supports(&self, effect: &Effect) -> bool {
        let (is_shaped, is_cluster) = (self.network.is_shaped(), self.plan.size.whole_pages);
        match effect {
            Effect::Surge { .. } | Effect::HotKey { .. } => true,
            _ if self.running.is_some() => false,
            Effect::Loss(_) => is_shaped,
            Effect::Fault(Fault::Partition) => is_shaped && is_cluster,
            Effect::Fault(_) => is_cluster,
            Effect::BusyCores { .. } => matches!(self.members[0].spec.cores, CoreSpec::Pinned(_)),
            Effect::Slow { .. } | Effect::Incast(_) => true,
        }
    }

    /// Plays one `busy_cores` event, to the end of the run.
    pub(super) fn hold_cores(
        &self,
        event: usize,
        full_size_cores: usize,
        window: Window,
    ) -> Result<()> {
        let count = ((full_size_cores as f64 * self.plan.shrink()).round() as usize).max(1);
        let mut cores = Vec::new();
        for server in self.plan.event_servers(event) {
            if let CoreSpec::Pinned(pinned) = &self.members[server].spec.cores {
                cores.extend(pinned.iter().take(count));
            }
        }
        let hog = Hog::new(&cores)?;
        for at_ns in self.changes_ns([window]) {
            self.clock.sleep_until(at_ns);
            if window.contains(at_ns) { hog.hold() } else { hog.release() }
        }
        self.clock.sleep_until(self.plan.end_ns());
        Ok(())
    }

    /// Plays all `loss` events. Where they overlap on a server, their percentages add up.
    pub(super) fn harm_packets(&self) -> Result<()> {
        let events = self.plan.events().filter_map(|(index, event, window)| match event.effect {
            Effect::Loss(loss) if self.supports(&event.effect) => {
                Some((window, loss, self.plan.event_servers(index)))
            }
            _ => None,
        });
        let events: Vec<_> = events.collect();
        for at_ns in self.changes_ns(events.iter().map(|(window, ..)| *window)) {
            let loss_of = |server: usize| {
                let on = events
                    .iter()
                    .filter(|(window, _, hit)| window.contains(at_ns) && hit.contains(&server));
                on.fold(oncue_rig::Loss::default(), |sum, (_, loss, _)| add(sum, loss))
            };
            let mut servers: Vec<_> = (0..self.plan.size.servers).collect();
            self.clock.sleep_until(at_ns);
            // Each change takes milliseconds, so servers with the same loss change together.
            while let Some(loss) = servers.first().map(|&server| loss_of(server)) {
                let alike: Vec<_> =
                    servers.extract_if(.., |server| loss_of(*server) == loss).collect();
                match loss == oncue_rig::Loss::default() {
                    true => self.network.clear_loss(&alike)?,
                    false => self.network.set_loss(&alike, loss)?,
                }
            }
        }
        Ok(())
    }

    /// The times within the run at which any of the windows opens or closes.
    fn changes_ns(&self, windows: impl IntoIterator<Item = Window>) -> BTreeSet<u64> {
        let edges = |window: Window| {
            window.starts_ns().flat_map(move |at_ns| [at_ns, at_ns + window.length_ns])
        };
        windows.into_iter().flat_map(edges).filter(|&at_ns| at_ns < self.plan.end_ns()).collect()
    }
}

fn add(sum: oncue_rig::Loss, loss: &Loss) -> oncue_rig::Loss {
    oncue_rig::Loss {
        percent: (sum.percent + loss.percent).min(100.0),
        reorder_percent: (sum.reorder_percent + loss.reorder_percent).min(100.0),
        duplicate_percent: (sum.duplicate_percent + loss.duplicate_percent).min(100.0),
    }
}
