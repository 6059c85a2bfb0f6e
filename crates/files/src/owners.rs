//! Whose files may be believed, and which paths another user could have laid.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::unistd::geteuid;

pub(crate) const ROOT: u32 = 0;
/// As many as the kernel follows.
const LINKS_MAX: usize = 40;

pub(crate) fn this_user() -> u32 {
    geteuid().as_raw()
}

/// The user who has become root by `sudo`.
pub(crate) fn sudo_caller() -> Option<u32> {
    std::env::var("SUDO_UID").ok()?.parse().ok().filter(|_| this_user() == ROOT)
}

/// Whether `user` could do anything to this process anyway.
pub(crate) fn is_trusted(user: u32) -> bool {
    user == this_user() || user == ROOT || Some(user) == sudo_caller()
}

pub(crate) fn refusal(text: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, text)
}

pub(crate) fn not_ours(path: &Path, owner: u32) -> io::Error {
    let (path, user) = (path.display(), this_user());
    refusal(format!(
        "{path} belongs to user {owner}; run this as that user, or name another path, or, if you \
         trust what it holds, run `sudo chown -hR {user} {path}`"
    ))
}

/// The folder that `path` is in.
pub(crate) fn folder_of(path: &Path) -> io::Result<Metadata> {
    fs::metadata(path.with_file_name("."))
}

/// Refuses a path with a step that another user has made in a folder that is open to all, as in
/// `/tmp`. That user chooses where it leads. Steps that do not exist yet pass.
pub(crate) fn check_way(path: &Path) -> io::Result<()> {
    walk(&std::path::absolute(path)?, &mut 0)
}

fn walk(path: &Path, links: &mut usize) -> io::Result<()> {
    let mut step = PathBuf::new();
    for part in path.components() {
        let folder = step.clone();
        step.push(part);
        let (Some(_), Ok(status)) = (step.file_name(), fs::symlink_metadata(&step)) else {
            continue;
        };
        let around = fs::metadata(&folder)?;
        if around.mode() & 0o002 != 0 && !is_trusted(status.uid()) && status.uid() != around.uid() {
            return Err(not_ours(&step, status.uid()));
        }
        if status.is_symlink() && *links < LINKS_MAX {
            *links += 1;
            walk(&folder.join(fs::read_link(&step)?), links)?;
        }
    }
    Ok(())
}
