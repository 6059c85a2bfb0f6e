//! A policy's file, and the credentials that are issued from it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use oncue::Secret;
use oncue_operate::Policy;

type ByName<T> = BTreeMap<String, T>;

/// A text is refused and nothing is written, or its credentials allow just what it lists.
pub(crate) fn run(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    let Ok(policy) = text.parse::<Policy>() else { return };
    let folder = crate::disk::scratch();
    let issued = policy.issue(&Secret::generate(), folder.path());
    let files = folder.path().read_dir().unwrap().count();
    assert_eq!(files, issued.as_ref().map_or(0, Vec::len));
    let Ok(names) = issued else { return };

    let mut allowed = BTreeSet::new();
    for server in names {
        let path = folder.path().join(format!("{server}.credential"));
        assert_eq!(Secret::load(&path).unwrap().workload().as_ref(), Some(&server));
        for line in fs::read_to_string(path).unwrap().lines() {
            if let ["allow", caller, service, access] = Vec::from_iter(line.split_whitespace())[..]
            {
                allowed.insert([&server, service, access, caller].map(String::from));
            }
        }
    }
    let mut listed = BTreeSet::new();
    for (server, services) in toml::from_str::<ByName<ByName<ByName<Vec<String>>>>>(text).unwrap() {
        for (service, lists) in &services {
            for (access, callers) in lists {
                listed.extend(
                    callers.iter().map(|it| [&server, service, access, it].map(String::from)),
                );
            }
        }
    }
    assert_eq!(allowed, listed);
}
