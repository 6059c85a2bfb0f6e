//! The faults in force, and the nftables rules that bring them about.
//!
//! They act where a packet enters the switch, before any queue, so that a loss that was asked
//! for is never counted as a port's drop.

use std::collections::{BTreeMap, BTreeSet};

use super::detour;
use super::node::{hardware_address, port_name};
use crate::error::{Error, Result};

/// Harm done to packets at random. A segmented send is harmed as a whole.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Loss {
    /// Dropped.
    pub percent: f64,
    /// Held for at least 200 µs, so that later packets pass them.
    pub reorder_percent: f64,
    /// Delivered again at least 200 µs later.
    pub duplicate_percent: f64,
}

impl Loss {
    pub(super) fn check(&self) -> Result<()> {
        let shares = [self.percent, self.reorder_percent, self.duplicate_percent];
        if shares.iter().all(|share| (0.0..=100.0).contains(share)) {
            return Ok(());
        }
        Err(Error::Invalid(format!("percentages run from 0 to 100; change {self:?}")))
    }

    fn rules(&self) -> String {
        let harms = [
            (self.percent, "drop".to_string()),
            (self.duplicate_percent, format!("dup to {}", detour::DEVICE)),
            (self.reorder_percent, format!("fwd to {}", detour::DEVICE)),
        ];
        let rule = |(percent, action): (f64, String)| {
            let last_harmed = ((percent * 1e6).round() as u32).checked_sub(1)?;
            Some(format!("numgen random mod 100000000 <= {last_harmed} {action}\n"))
        };
        harms.into_iter().filter_map(rule).collect()
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Faults {
    pub(super) cut_off: BTreeSet<usize>,
    pub(super) sides: Vec<Vec<usize>>,
    pub(super) loss: BTreeMap<usize, Loss>,
}

impl Faults {
    pub(super) fn need_detour(&self) -> bool {
        self.loss.values().any(|loss| loss.reorder_percent > 0.0 || loss.duplicate_percent > 0.0)
    }

    /// A script that replaces the switch's rules. With no fault it leaves no hook behind.
    pub(super) fn ruleset(&self, port_count: usize) -> String {
        let mut script = "flush ruleset\n".to_string();
        if *self == Faults::default() {
            return script;
        }
        script += "table netdev faults {\n";
        for (node, loss) in &self.loss {
            script += &format!("chain harm{node} {{\n{}}}\n", loss.rules());
        }
        let ports = set((0..port_count).map(port_name));
        script +=
            &format!("chain entry {{\ntype filter hook ingress devices = {ports} priority 0\n");
        script + &self.barriers() + &self.harms() + "}\n}\n"
    }

    fn barriers(&self) -> String {
        let mut rules = String::new();
        if !self.cut_off.is_empty() {
            let nodes = set(self.cut_off.iter().copied().map(hardware_address));
            rules += &format!("ether saddr {nodes} drop\nether daddr {nodes} drop\n");
        }
        let side = |index: usize| set(self.sides[index].iter().copied().map(hardware_address));
        for from in 0..self.sides.len() {
            for to in (0..self.sides.len()).filter(|&to| to != from) {
                rules += &format!("ether saddr {} ether daddr {} drop\n", side(from), side(to));
            }
        }
        rules
    }

    fn harms(&self) -> String {
        if self.loss.is_empty() {
            return String::new();
        }
        let entry = |&node: &usize| format!("{} : goto harm{node}", hardware_address(node));
        let map = set(self.loss.keys().map(entry));
        format!("ether saddr vmap {map}\nether daddr vmap {map}\n")
    }
}

fn set(elements: impl Iterator<Item = String>) -> String {
    format!("{{ {} }}", elements.collect::<Vec<_>>().join(", "))
}
