//! The names of the map's keys. Numbers are padded, so that etcd's order is theirs.

use std::ops::Range;

pub(super) struct Keys {
    pub(super) head: String,
}

impl Keys {
    pub(super) fn tag(&self) -> String {
        format!("{}/data/tag", self.head)
    }

    pub(super) fn reached(&self) -> String {
        format!("{}/data/reached", self.head)
    }

    pub(super) fn ceilings(&self) -> String {
        format!("{}/data/ceilings", self.head)
    }

    pub(super) fn stamp(&self) -> String {
        format!("{}/data/stamp", self.head)
    }

    pub(super) fn seals(&self) -> String {
        format!("{}/data/seals", self.head)
    }

    /// That the server has a seal, and that it is intact.
    pub(super) fn seal(&self, server: &str) -> [String; 2] {
        ["placed", "intact"].map(|fact| format!("{}/{fact}/{server}", self.seals()))
    }

    pub(super) fn replaced(&self, note: &str) -> String {
        format!("{}/data/replaced/{note}", self.head)
    }

    pub(super) fn change(&self, from_version: u64) -> String {
        format!("{}/data/changes/{from_version:020}", self.head)
    }

    pub(super) fn changes(&self, from_versions: Range<u64>) -> Range<String> {
        self.change(from_versions.start)..self.change(from_versions.end)
    }

    pub(super) fn piece(&self, snapshot: &str, number: usize) -> String {
        format!("{}/data/snapshots/{snapshot}/{number:06}", self.head)
    }

    /// The pieces of every snapshot but this one. In etcd's order, `0` comes right after `/`.
    pub(super) fn other_snapshots(&self, snapshot: &str) -> [Range<String>; 2] {
        let all = format!("{}/data/snapshots", self.head);
        [
            format!("{all}/")..format!("{all}/{snapshot}/"),
            format!("{all}/{snapshot}0")..format!("{all}0"),
        ]
    }
}
