//! Copies of the map that an earlier release has rewritten.
//!
//! A client keeps its file up to date from etcd. One from before format 13 writes each version
//! without the fields that it does not know, and their absence looks like an operator's choice. So
//! a whole file has one more line, which such a client drops with the rest.

use super::{Addenda, CacheEntry, ServerEntry, ShardMap};

/// The key of that line.
pub(super) const MARK: &str = "has_fields_of_format";

impl ShardMap {
    /// What its file begins with.
    pub(super) fn mark(&self) -> String {
        let is_marked = self.has_format_13() && !self.is_stripped;
        if is_marked { format!("{MARK} = 13\n") } else { String::new() }
    }

    /// Whether this is just what an earlier release makes of `whole`, with no edit besides.
    pub fn is_stripped_copy_of(&self, whole: &Self) -> bool {
        let without_addenda =
            || Self { addenda: Addenda::default(), is_stripped: self.is_stripped, ..whole.clone() };
        !whole.is_stripped
            && self.version == whole.version
            && match self.is_stripped {
                true => [
                    whole.stripped(),
                    without_addenda(),
                    Self { is_stripped: true, ..whole.clone() },
                ]
                .contains(self),
                false => !whole.addenda.is_empty() && *self == without_addenda(),
            }
    }

    /// It names the fields that stay, so a new field of a server or a cache needs no code here.
    fn stripped(&self) -> Self {
        let server = |it: ServerEntry| {
            let ServerEntry { name, address, host, domain, state, relocations, .. } = it;
            ServerEntry { host, domain, state, relocations, ..ServerEntry::new(name, address) }
        };
        let cache = |it: CacheEntry| CacheEntry {
            name: it.name,
            class: it.class,
            quota_mib: it.quota_mib,
            served_by: it.served_by,
            shards: it.shards,
            epochs: it.epochs,
            rosters: it.rosters,
            moves: it.moves,
            ..CacheEntry::default()
        };
        let whole = self.clone();
        Self {
            cluster: whole.cluster,
            version: whole.version,
            format: whole.format,
            repair_after_seconds: whole.repair_after_seconds,
            etcd: whole.etcd,
            servers: whole.servers.into_iter().map(server).collect(),
            caches: whole.caches.into_iter().map(cache).collect(),
            is_stripped: true,
            cells: Default::default(),
            addenda: Addenda::default(),
        }
    }
}
