//! Who has sent a request, and what it may do.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::LazyLock;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Serialize};

/// The service by which the store's servers replicate, and operators direct them. A lie to it can
/// lose data, so no host calls it for an attached service, and it needs [`Access::Admin`].
pub const STORE_SERVICE: &str = "store";

/// What a workload may do with a service. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Call its reads.
    Read,
    /// Call its writes.
    Write,
    /// Call every method.
    Admin,
}

impl Access {
    pub(crate) const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Admin];

    /// Its name in a policy.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

/// What a caller must have for its call to wait in a service's queue.
#[derive(Clone, Copy, Debug)]
pub enum Need {
    /// This access to the service.
    Service(Access),
    /// This access to at least one of the things that the service may guard.
    AnyGuarded(Access),
}

/// The workload that has sent a request, as its credential proves.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Principal {
    /// Its name.
    pub name: &'static str,
    /// What it may do with the request's service, if anything.
    pub access: Option<Access>,
    pub(crate) rights: &'static [(String, Access)],
}

/// What `rights` allow with the service or the cache of this name.
pub(crate) fn access_to(rights: &[(String, Access)], name: &str) -> Option<Access> {
    rights.iter().filter(|(listed, _)| listed == name || listed == "*").map(|it| it.1).max()
}

/// Values that are kept for good, each once. Only an operator adds any.
pub(crate) struct Kept<T: 'static>(Mutex<FxHashSet<&'static T>>);

impl<T: Eq + Hash> Kept<T> {
    pub(crate) const fn new() -> Self {
        Self(Mutex::new(FxHashSet::with_hasher(FxBuildHasher)))
    }

    pub(crate) fn keep(&self, value: T) -> &'static T {
        let mut all = self.0.lock();
        let kept = all.get(&value).copied().unwrap_or_else(|| Box::leak(Box::new(value)));
        all.insert(kept);
        kept
    }
}

impl Principal {
    /// Why it may not call a method that needs this access, if it may not.
    #[inline]
    pub fn denial(&self, [service, method]: [&str; 2], needed: Access) -> Option<String> {
        (self.access < Some(needed)).then(|| {
            // These calls are reads, whatever their stream is.
            if oncue_sched::STREAM_METHODS.contains(&method) {
                let advice = "add it to that service's `read` in the policy, or to its `write` for \
                              a stream that writes";
                return format!("{} may not use the streams of {service}; {advice}", self.name);
            }
            let advice = format!("add it to that service's `{}` in the policy", needed.name());
            format!("{} may not call {service}/{method}; {advice}", self.name)
        })
    }

    /// Why it may use nothing that `service` guards, if so. That may be any name but those of the
    /// host's other `services`, since a caller can hear of a new one before the service does.
    pub(crate) fn denial_of_all(
        &self,
        service: &str,
        services: &[&str],
        needed: Access,
    ) -> Option<String> {
        let may_guard = |name: &str| name == service || !services.contains(&name);
        (!self.rights.iter().any(|(name, access)| *access >= needed && may_guard(name))).then(
            || {
                let (name, list) = (self.name, needed.name());
                let advice = "in the policy, add it to that list of what it uses";
                format!(
                    "{name} lacks `{list}` access to {service} and all that shares it; {advice}"
                )
            },
        )
    }

    /// What it may do with what the policy lists under another name. An attached service is not
    /// told.
    pub fn access_to(&self, name: &str) -> Option<Access> {
        access_to(self.rights, name)
    }

    /// Each is kept for good, so that a request counts no references. Only an operator adds names.
    pub fn get(name: &str, access: Option<Access>) -> &'static Self {
        type Kept = HashMap<&'static str, &'static [Principal]>;
        static KEPT: LazyLock<ArcSwap<Kept>> = LazyLock::new(ArcSwap::default);
        let all = KEPT.load().get(name).copied().unwrap_or_else(|| {
            let name: &str = name.to_owned().leak();
            let kinds = Access::ALL.map(Some).into_iter().chain([None]);
            let all: &[_] =
                Vec::from_iter(kinds.map(|access| Self { name, access, rights: &[] })).leak();
            KEPT.rcu(|kept| Kept::from_iter(Kept::clone(kept).into_iter().chain([(name, all)])));
            all
        });
        all.iter().find(|it| it.access == access).expect("a name is kept with every access")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_workload_that_is_denied_a_stream_is_told_of_both_rights() {
        let stranger = Principal { name: "web", access: None, rights: &[] };
        let why = stranger.denial(["feed", "stream.open"], Access::Read).unwrap();
        assert!(
            why.contains("`read`") && why.contains("`write`") && !why.contains("open"),
            "{why}"
        );
    }
}
