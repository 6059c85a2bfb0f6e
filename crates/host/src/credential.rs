//! One workload's keys, and what each of its callers may do. Its text is lines of words:
//!
//! ```text
//! workload NAME FINGERPRINT...     those of the authority's keys
//! calls WORKLOAD KEY...
//! serves WORKLOAD SERVICE...       after that one's line
//! caller WORKLOAD KEY...
//! allow WORKLOAD SERVICE ACCESS    after that caller's line; `*` is every service
//! ```

use std::collections::BTreeMap;

use oncue_proto::{Callees, Key, Keys, Mark, MethodId, PairKeys};
use rustc_hash::FxHashMap;

use crate::access::{Kept, access_to};
use crate::{Access, Principal};

/// A first contact is sent once for each.
const CALLED_WORKLOADS_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Credential {
    pub(crate) workload: String,
    pub(crate) fingerprints: Vec<String>,
    pub(crate) keys: PairKeys,
    callers: FxHashMap<Mark, Rights>,
    /// By the hash of a service's name.
    callees: FxHashMap<u32, &'static Callees>,
}

/// One caller's.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Rights {
    by_service: Vec<(&'static str, &'static Principal)>,
    otherwise: &'static Principal,
}

/// The lines that are put together once all have been read.
#[derive(Default)]
struct Lists<'a> {
    /// By caller.
    rights: BTreeMap<&'a str, Vec<(String, Access)>>,
    /// By called workload.
    services: BTreeMap<&'a str, Vec<&'a str>>,
}

impl Rights {
    fn new(name: &str, rights: Vec<(String, Access)>) -> Self {
        static LISTS: Kept<Vec<(String, Access)>> = Kept::new();
        static PRINCIPALS: Kept<Principal> = Kept::new();
        let (name, rights) = (Principal::get(name, None).name, LISTS.keep(rights));
        let principal = |service| {
            PRINCIPALS.keep(Principal { name, access: access_to(rights, service), rights })
        };
        let by_service =
            rights.iter().map(|(service, _)| (&**service, principal(service))).collect();
        Self { by_service, otherwise: principal("*") }
    }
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
            callees: FxHashMap::default(),
        };
        let mut lists = Lists::default();
        for words in &lines[1..] {
            if !this.add(words, &mut lists).ok_or_else(damaged)? {
                let peer = words[1];
                return Err(format!(
                    "{peer} has the hash of another peer of {workload}; rename it"
                ));
            }
        }
        this.take(lists);
        if fingerprints.is_empty() { Err(damaged()) } else { Ok(this) }
    }

    /// `None` if the line is malformed, and false if its mark is taken.
    fn add<'a>(&mut self, words: &[&'a str], lists: &mut Lists<'a>) -> Option<bool> {
        match words {
            ["calls", name, keys @ ..] => {
                lists.services.entry(name).or_default();
                return Some(self.keys.add_server(name, parse_keys(keys)?));
            }
            ["serves", name, services @ ..] => lists.services.get_mut(name)?.extend(services),
            ["caller", name, keys @ ..] => {
                lists.rights.entry(name).or_default();
                return Some(self.keys.add_caller(name, parse_keys(keys)?));
            }
            &["allow", name, service, access] => {
                let access = Access::ALL.into_iter().find(|it| it.name() == access)?;
                lists.rights.get_mut(name)?.push((service.into(), access));
            }
            _ => return None,
        }
        Some(true)
    }

    fn take(&mut self, Lists { rights, services }: Lists) {
        static SETS: Kept<Callees> = Kept::new();
        let caller = |(name, rights)| (Mark::of_caller(name), Rights::new(name, rights));
        self.callers = rights.into_iter().map(caller).collect();
        let hash = |service: &&str| MethodId::new(service, "").service;
        // Every host answers for the list of its services.
        let (any, of_all) = (hash(&"*"), MethodId::SERVICES.service);
        for service in services.values().flatten().map(hash).chain([any, of_all]) {
            let serves = |(_, own): &(_, &Vec<_>)| {
                service == of_all || own.iter().any(|it| [service, any].contains(&hash(it)))
            };
            let workloads = services.iter().filter(serves).map(|(&name, _)| name);
            self.callees.insert(service, SETS.keep(Callees::of(&self.workload, workloads)));
        }
    }

    pub(crate) fn callees(&self, service: u32) -> &'static Callees {
        let any = const { MethodId::new("*", "").service };
        self.callees.get(&service).unwrap_or_else(|| &self.callees[&any])
    }

    /// A caller may have been revoked since its request was opened, and then may do nothing.
    pub(crate) fn principal(&self, caller: Mark, service: &str) -> &'static Principal {
        let Some(rights) = self.callers.get(&caller) else {
            return &Principal { name: "a revoked workload", access: None, rights: &[] };
        };
        rights.by_service.iter().find(|it| it.0 == service).map_or(rights.otherwise, |it| it.1)
    }
}

/// Each of `words` is a key, in hexadecimal.
pub(crate) fn parse_keys(words: &[&str]) -> Option<Keys> {
    let keys = words.iter().map(|word| hex::FromHex::from_hex(word).ok());
    Keys::new(&keys.collect::<Option<Vec<Key>>>()?)
}
