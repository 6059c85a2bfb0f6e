//! The names of the methods that this process calls. A call itself carries only their hashes.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};

use arc_swap::ArcSwap;
use oncue_proto::MethodId;
use rustc_hash::FxHashMap;

/// Each name makes some forty series in `/metrics`.
const NAMES_MAX: usize = 1024;
const RECENT_METHODS: usize = 64;

/// A service's name, and its method's.
pub type MethodName = Arc<[String; 2]>;

static NAMES: LazyLock<ArcSwap<FxHashMap<MethodId, MethodName>>> = LazyLock::new(ArcSwap::default);

thread_local! {
    static RECENT: [Cell<Option<MethodId>>; RECENT_METHODS] =
        const { [const { Cell::new(None) }; RECENT_METHODS] };
}

/// Gives the calls of a method their own figures from now on. To repeat it costs a comparison.
#[inline]
pub fn name_method(id: MethodId, service: &str, method: &str) {
    let place = (id.service ^ id.method) as usize % RECENT_METHODS;
    if RECENT.with(|recent| recent[place].replace(Some(id))) != Some(id) {
        add(id, [service, method]);
    }
}

/// What [`name_method`] was told.
pub fn method_name(id: MethodId) -> Option<MethodName> {
    NAMES.load().get(&id).cloned()
}

#[cold]
fn add(id: MethodId, name: [&str; 2]) {
    let names = NAMES.load();
    if names.len() < NAMES_MAX && !names.contains_key(&id) {
        NAMES.rcu(|names| {
            let mut names = FxHashMap::clone(names);
            names.insert(id, Arc::new(name.map(String::from)));
            names
        });
    }
}
