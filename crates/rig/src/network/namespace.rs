//! Named network namespaces.

use std::fs::File;
use std::path::Path;

use nix::sched::{CloneFlags, setns};

use super::tool::IP;
use crate::cleanup::{OWNED, orphans};
use crate::error::{Attempt, Result};

/// Where `ip netns` keeps the names.
const FOLDER: &str = "/var/run/netns";

/// Namespaces that are removed when this is dropped.
#[derive(Debug)]
pub(super) struct Namespaces(Vec<String>);

impl Namespaces {
    /// Makes them, and removes any that a killed owner left.
    pub(super) fn create(names: Vec<String>) -> Result<Namespaces> {
        remove(&orphans(Path::new(FOLDER)));
        let namespaces = Namespaces(names);
        let mut owned = OWNED.lock();
        owned.namespaces.extend(namespaces.0.iter().cloned());
        IP.batch(&script("add", &namespaces.0))?;
        Ok(namespaces)
    }
}

impl Drop for Namespaces {
    fn drop(&mut self) {
        let mut owned = OWNED.lock();
        remove(&self.0);
        owned.namespaces.retain(|name| !self.0.contains(name));
    }
}

/// Removes as many as it can: another rig may be removing the same orphans.
pub(crate) fn remove<'a>(names: impl IntoIterator<Item = &'a String>) {
    let script = script("delete", names);
    if !script.is_empty() {
        let _ = IP.run(&["-force", "-batch", "-"], &script);
    }
}

fn script<'a>(verb: &str, names: impl IntoIterator<Item = &'a String>) -> String {
    names.into_iter().map(|name| format!("netns {verb} {name}\n")).collect()
}

pub(crate) fn open(name: &str) -> Result<File> {
    File::open(Path::new(FOLDER).join(name)).to(format!("open the namespace {name}"))
}

/// Runs `work` on a thread of its own, so that the caller's stays where it is.
pub(super) fn enter<T: Send>(name: &str, work: impl FnOnce() -> T + Send) -> Result<T> {
    let inside = || {
        setns(open(name)?, CloneFlags::CLONE_NEWNET).to(format!("enter the namespace {name}"))?;
        Ok(work())
    };
    let outcome = std::thread::scope(|scope| scope.spawn(inside).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
