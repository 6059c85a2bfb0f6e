//! One workload's keys, and what each of its callers may do. Its text is lines of words:
//!
//! ```text
//! workload NAME FINGERPRINT...     those of the authority's keys
//! calls WORKLOAD KEY...
//! caller WORKLOAD KEY...
//! allow WORKLOAD SERVICE ACCESS    after that caller's line; `*` is every service
//! ```

use oncue_proto::{Key, Keys, Mark, PairKeys};
use rustc_hash::FxHashMap;

use crate::{Access, Principal};

/// A first contact is sent once for each.
const CALLED_WORKLOADS_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Credential {
    pub(crate) workload: String,
    pub(crate) fingerprints: Vec<String>,
    pub(crate) keys: PairKeys,
    callers: FxHashMap<Mark, Rights>,
}

/// One caller's.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Rights {
    by_service: Vec<(String, &'static Principal)>,
    otherwise: &'static Principal,
}

impl Credential {
    /// The word that its text begins with.
    pub(crate) const FIRST_WORD: &str = "workload";

    /// An error never quotes a line, which may have keys.
    pub(crate) fn parse(lines: &[&str]) -> Result<Self, String> {
        let damaged = || "it is a damaged credential; issue it again".to_owned();
        let lines = Vec::from_iter(lines.iter().map(|it| Vec::from_iter(it.split_whitespace())));
        let Some([Self::FIRST_WORD, workload, fingerprints @ ..]) = lines.first().map(|it| &it[..])
        else {
            return Err(damaged());
        };
        if lines.iter().filter(|it| it.first() == Some(&"calls")).count() > CALLED_WORKLOADS_MAX {
            return Err(format!(
                "{workload} calls over {CALLED_WORKLOADS_MAX} workloads; split it, or merge them"
            ));
        }
        let mut this = Self {
            workload: workload.to_string(),
            fingerprints: fingerprints.iter().map(|&it| it.into()).collect(),
            keys: PairKeys::new(workload),
            callers: FxHashMap::default(),
        };
        for words in &lines[1..] {
            if !this.add(words).ok_or_else(damaged)? {
                let peer = words[1];
                return Err(format!(
                    "{peer} has the hash of another peer of {workload}; rename it"
                ));
            }
        }
        if fingerprints.is_empty() { Err(damaged()) } else { Ok(this) }
    }

    /// `None` if the line is malformed, and false if its mark is taken.
    fn add(&mut self, words: &[&str]) -> Option<bool> {
        match words {
            ["calls", name, keys @ ..] => Some(self.keys.add_server(name, parse_keys(keys)?)),
            ["caller", name, keys @ ..] => {
                let rights =
                    Rights { by_service: Vec::new(), otherwise: Principal::get(name, None) };
                self.callers.insert(Mark::of_caller(name), rights);
                Some(self.keys.add_caller(name, parse_keys(keys)?))
            }
            &["allow", name, service, access] => {
                let access = Access::ALL.into_iter().find(|it| it.name() == access)?;
                let rights = self.callers.get_mut(&Mark::of_caller(name));
                let rights = rights.filter(|it| it.otherwise.name == name)?;
                rights.by_service.push((service.into(), Principal::get(name, Some(access))));
                Some(true)
            }
            _ => None,
        }
    }

    /// A caller may have been revoked since its request was opened, and then may do nothing.
    pub(crate) fn principal(&self, caller: Mark, service: &str) -> &'static Principal {
        let Some(rights) = self.callers.get(&caller) else {
            return &Principal { name: "a revoked workload", access: None };
        };
        let granted = rights.by_service.iter().filter(|(name, _)| name == service || name == "*");
        granted.map(|&(_, it)| it).max_by_key(|it| it.access).unwrap_or(rights.otherwise)
    }
}

/// Each of `words` is a key, in hexadecimal.
pub(crate) fn parse_keys(words: &[&str]) -> Option<Keys> {
    let keys = words.iter().map(|word| hex::FromHex::from_hex(word).ok());
    Keys::new(&keys.collect::<Option<Vec<Key>>>()?)
}
