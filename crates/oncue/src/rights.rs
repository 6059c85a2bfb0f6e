//! The rights of an open stream's caller, which can change while its handler runs.

use std::collections::BTreeMap;

use oncue_host::{Access, Principal};
use parking_lot::Mutex;

pub(crate) struct StreamRights(Mutex<Rights>);

struct Rights {
    /// As of the stream's last call.
    caller: &'static Principal,
    /// What its handler has been granted, by name. It may have asked only once, at its start.
    granted: BTreeMap<Box<str>, Access>,
}

/// A right to `*` grants any name, and a stream's messages may choose the names.
const NAMES_MAX: usize = 64;

impl StreamRights {
    pub(crate) fn new(caller: &'static Principal) -> Self {
        Self(Mutex::new(Rights { caller, granted: BTreeMap::new() }))
    }

    pub(crate) fn grants(&self, name: &str, needed: Access) -> bool {
        let Rights { caller, granted } = &mut *self.0.lock();
        if caller.access_to(name) < Some(needed) {
            return false;
        }
        let is_by_wildcard = || caller.access_to("*") >= Some(needed);
        let name = if granted.len() >= NAMES_MAX && is_by_wildcard() { "*" } else { name };
        match granted.get_mut(name) {
            Some(access) => *access = needed.max(*access),
            None => _ = granted.insert(name.into(), needed),
        }
        true
    }

    /// Whether its handler has been told that it may change something.
    pub(crate) fn has_granted_writing(&self) -> bool {
        self.0.lock().granted.values().any(|&access| access >= Access::Write)
    }

    /// Takes the rights of a later call, and says whether they cover all that was granted.
    pub(crate) fn renew(&self, latest: &'static Principal) -> bool {
        let Rights { caller, granted } = &mut *self.0.lock();
        *caller = latest;
        granted.iter().all(|(name, &access)| latest.access_to(name) >= Some(access))
    }
}
