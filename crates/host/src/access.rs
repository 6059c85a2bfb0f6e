//! Who has sent a request, and what it may do.

use std::collections::HashMap;
use std::sync::LazyLock;

use arc_swap::ArcSwap;
use serde::{Deserialize, Serialize};

/// The service by which the store's servers replicate, and operators direct them. A lie to it can
/// lose data, so no host calls it for an attached service, and it needs [`Access::Admin`].
pub const STORE_SERVICE: &str = "store";

/// What a workload may do with a service. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// The workload that has sent a request, as its credential proves.
#[derive(Debug, PartialEq, Eq)]
pub struct Principal {
    /// Its name.
    pub name: &'static str,
    /// What it may do with the request's service, if anything.
    pub access: Option<Access>,
}

impl Principal {
    /// Each is kept for good, so that a request counts no references. Only an operator adds names.
    pub fn get(name: &str, access: Option<Access>) -> &'static Self {
        type Kept = HashMap<&'static str, &'static [Principal]>;
        static KEPT: LazyLock<ArcSwap<Kept>> = LazyLock::new(ArcSwap::default);
        let all = KEPT.load().get(name).copied().unwrap_or_else(|| {
            let name: &str = name.to_owned().leak();
            let kinds = Access::ALL.map(Some).into_iter().chain([None]);
            let all: &[_] = Vec::from_iter(kinds.map(|access| Self { name, access })).leak();
            KEPT.rcu(|kept| Kept::from_iter(Kept::clone(kept).into_iter().chain([(name, all)])));
            all
        });
        all.iter().find(|it| it.access == access).expect("a name is kept with every access")
    }
}
