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
/// `/tmp`. That user chooses where it leads.
///
/// A step that is missing from such a folder is `NotFound`, unless it is the last: its owner may
/// only have moved it aside for this look.
pub fn check_way(path: &Path) -> io::Result<()> {
    walk(&std::path::absolute(path)?, true, &mut 0)
}

/// As [`check_way`], where the last step must be there too.
pub fn check_whole_way(path: &Path) -> io::Result<()> {
    walk(&std::path::absolute(path)?, false, &mut 0)
}

fn walk(path: &Path, may_lack_end: bool, links: &mut usize) -> io::Result<()> {
    let (mut step, mut parts) = (PathBuf::new(), path.components().peekable());
    while let Some(part) = parts.next() {
        let (folder, may_lack) = (step.clone(), may_lack_end && parts.peek().is_none());
        step.push(part);
        let (Some(_), Ok(around)) = (step.file_name(), fs::metadata(&folder)) else { continue };
        let is_open = around.mode() & 0o002 != 0;
        let status = match fs::symlink_metadata(&step) {
            Ok(status) => status,
            Err(error) if is_open && !may_lack => return Err(error),
            Err(_) => continue,
        };
        if is_open && !is_trusted(status.uid()) && status.uid() != around.uid() {
            return Err(not_ours(&step, status.uid()));
        }
        if status.is_symlink() && *links < LINKS_MAX {
            *links += 1;
            walk(&folder.join(fs::read_link(&step)?), may_lack, links)?;
        }
    }
    Ok(())
}

/// Checks the way to a file that is to be replaced, and returns where that file really is. Its
/// readers follow a link, so a new file in the link's place would reach only some of them.
pub(crate) fn home_of(path: &Path) -> io::Result<PathBuf> {
    check_way(path)?;
    let (mut home, target) = (path.to_path_buf(), fs::metadata(path).ok());
    for _ in 0..LINKS_MAX {
        let Some(link) = fs::symlink_metadata(&home).ok().filter(Metadata::is_symlink) else {
            return Ok(home);
        };
        // Another user's link must not lead this one to change what that user could not.
        if !is_trusted(link.uid()) && target.as_ref().is_none_or(|it| it.uid() != link.uid()) {
            return Err(not_ours(&home, link.uid()));
        }
        if target.as_ref().is_some_and(|target| !target.is_file()) {
            break;
        }
        home = home.with_file_name(fs::read_link(&home)?);
    }
    Err(refusal(format!("{} is a link to no plain file; name another path", path.display())))
}
