//! Removing what a rig made when no destructor will: on a signal, or after its owner was killed.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::waitpid;
use nix::unistd::Pid;
use parking_lot::Mutex;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::error::{Attempt, Result};
use crate::network::namespace;

/// Everything that this process must remove before it exits. Things are made and removed under
/// this lock, and a signal's clean-up never releases it, so nothing slips past.
pub(crate) static OWNED: Mutex<Owned> = Mutex::new(Owned {
    children: BTreeSet::new(),
    namespaces: BTreeSet::new(),
    folders: BTreeSet::new(),
});

pub(crate) struct Owned {
    /// Not yet reaped, so these numbers cannot have gone to other processes.
    pub(crate) children: BTreeSet<Pid>,
    pub(crate) namespaces: BTreeSet<String>,
    pub(crate) folders: BTreeSet<PathBuf>,
}

/// On SIGINT, SIGTERM or SIGHUP, ends every [`Process`](crate::Process), removes every namespace
/// and [`Scratch`](crate::Scratch) folder, and exits with 128 plus the signal's number.
pub fn clean_up_on_signals() -> Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGHUP]).to("catch signals")?;
    let watch = move || {
        let Some(signal) = signals.forever().next() else { return };
        let owned = OWNED.lock();
        for &child in &owned.children {
            let _ = kill(child, Signal::SIGKILL);
        }
        for &child in &owned.children {
            let _ = waitpid(child, None);
        }
        namespace::remove(&owned.namespaces);
        for folder in &owned.folders {
            let _ = fs::remove_dir_all(folder);
        }
        std::process::exit(128 + signal);
    };
    std::thread::Builder::new().name("signals".into()).spawn(watch).to("start a thread")?;
    Ok(())
}

/// A name that no other rig has, and that says which process owns the thing named.
pub(crate) fn owned_name() -> String {
    format!("oncue-rig-{}-{:08x}", std::process::id(), rand::random::<u32>())
}

/// The entries of `folder` that have an [`owned_name`] whose owner is gone.
pub(crate) fn orphans(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
    names
        .filter(|name| owner(name).is_some_and(|pid| kill(pid, None) == Err(Errno::ESRCH)))
        .collect()
}

fn owner(name: &str) -> Option<Pid> {
    let mut parts = name.strip_prefix("oncue-rig-")?.split('-');
    let pid = parts.next()?.parse().ok()?;
    let token = parts.next()?;
    (token.len() == 8 && u32::from_str_radix(token, 16).is_ok()).then(|| Pid::from_raw(pid))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_names_have_owners() {
        assert_eq!(owner(&owned_name()), Some(Pid::this()));
        assert_eq!(owner(&format!("{}-switch", owned_name())), Some(Pid::this()));
        assert_eq!(owner("oncue-rig-2027-notes"), None);
        assert_eq!(owner("oncue-rig-7"), None);
    }
}
