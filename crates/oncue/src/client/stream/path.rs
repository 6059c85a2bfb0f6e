//! What this process's streams to one service of one host share.
//!
//! Each service has its own, so that one whose calls hang holds up no other's streams.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::Calling;
use crate::stream::Window;

type Name = (Option<SocketAddr>, u32);

/// Those that some stream uses.
static PATHS: Mutex<BTreeMap<Name, Weak<Path>>> = Mutex::new(BTreeMap::new());

pub(super) struct Path {
    name: Name,
    /// By [`Direction`](crate::stream::Direction).
    pub(super) windows: [Mutex<Window<Weak<Calling>>>; 2],
}

impl Path {
    pub(super) fn find(name: Name) -> Arc<Self> {
        let mut paths = PATHS.lock();
        paths.get(&name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let path = Arc::new(Self { name, windows: Default::default() });
            paths.insert(name, Arc::downgrade(&path));
            path
        })
    }
}

impl Drop for Path {
    fn drop(&mut self) {
        let mut paths = PATHS.lock();
        if paths.get(&self.name).is_some_and(|it| it.strong_count() == 0) {
            paths.remove(&self.name);
        }
    }
}
