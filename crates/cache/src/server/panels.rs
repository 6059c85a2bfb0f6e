//! What shows that a map has been set back to recorders which the cluster has left.
//!
//! Such a map fits the [handovers](super::tenure) of its time, and passes over the recorders that
//! came later. So every server tells a roll call which panels it has seen come to an end.

use serde::{Deserialize, Serialize};

use crate::ShardMap;

/// A map is more likely to go back a little than far.
const ENDED_MAX: usize = 64;

/// The [panels](ShardMap::stamped_panel) that one server's maps have had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panels {
    /// With the version of the first map in which it saw that.
    latest: Option<(u64, u64)>,
    /// Oldest first.
    ended: Vec<u64>,
}

/// What a server tells a roll call of those.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PanelsSeen {
    /// The panel and the version of the map that it uses.
    in_use: Option<(u64, u64)>,
    ended: Vec<u64>,
}

impl Panels {
    /// Takes the map in use. One without a stamp ends no panel, since an earlier release drops that.
    pub fn follow(&mut self, map: &ShardMap) {
        let Some(panel) = map.stamped_panel() else { return };
        let (latest, since) = *self.latest.get_or_insert((panel, map.version));
        if panel != latest && map.version > since && map.has_panel_stamp() {
            self.ended.drain(..self.ended.len().saturating_sub(ENDED_MAX - 1));
            self.ended.push(latest);
            self.latest = Some((panel, map.version));
        }
    }

    /// `in_use` is the panel and the version of the server's map.
    pub fn tell(&self, in_use: Option<(u64, u64)>) -> PanelsSeen {
        PanelsSeen { in_use, ended: self.ended.clone() }
    }
}

impl PanelsSeen {
    /// Whether its map is later than this version, and has another panel.
    pub(super) fn is_ahead_of(&self, panel: Option<u64>, version: u64) -> bool {
        self.in_use.is_some_and(|(own, at)| at > version && Some(own) != panel)
    }

    /// Whether it has seen another panel follow this one.
    pub(super) fn has_left(&self, panel: Option<u64>) -> bool {
        panel.is_some_and(|it| self.ended.contains(&it))
    }
}
