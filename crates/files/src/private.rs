//! Folders, locks, secrets and results that are their owner's alone.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use nix::fcntl::OFlag;

use crate::owners::{
    ROOT, check_way, check_whole_way, folder_of, is_trusted, not_ours, refusal, sudo_caller,
    this_user,
};

/// Opens a folder that only this user can enter, and makes it if need be.
///
/// It is refused if it, or anything directly in it, is another user's, or if anyone can write to
/// it. One that has only the modes of a usual `mkdir` is closed to others.
pub fn claim_folder(path: &Path) -> io::Result<File> {
    open_folder(path, 0o700)
}

/// As [`claim_folder`], but one that exists keeps its readers. Only this user may write to it.
pub fn share_folder(path: &Path) -> io::Result<File> {
    open_folder(path, 0o2755)
}

fn open_folder(path: &Path, mode_max: u32) -> io::Result<File> {
    if let Err(error) = check_way(path)
        && error.kind() != ErrorKind::NotFound
    {
        return Err(error);
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    // Another user may have made a step since the first look.
    check_whole_way(path)?;
    let folder = File::options().read(true).custom_flags(OFlag::O_DIRECTORY.bits()).open(path)?;
    let (status, name) = (folder.metadata()?, path.display());
    if status.uid() != this_user() {
        return Err(not_ours(path, status.uid()));
    }
    // It may be /tmp itself, whose mode is not ours to change.
    if status.mode() & 0o002 != 0 {
        return Err(refusal(format!(
            "anyone can write to {name}; name a new folder inside it, or run `chmod 700 {name}`"
        )));
    }
    if status.mode() & 0o077 & !mode_max != 0 {
        folder.set_permissions(Permissions::from_mode(0o700 | status.mode() & mode_max))?;
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        // A process that is running there may just have removed it.
        if let Some(status) = entry.metadata().ok().filter(|it| !is_trusted(it.uid())) {
            return Err(not_ours(&entry.path(), status.uid()));
        }
    }
    Ok(folder)
}

/// Opens a file to be locked, and makes it if need be. Whoever can open a file can lock it, so it
/// is closed to others. One that root makes goes to its folder's owner, who needs it too.
pub fn open_lock(path: &Path) -> io::Result<File> {
    check_way(path)?;
    let (name, folder_owner) = (path.display(), folder_of(path)?.uid());
    let no_lock = || refusal(format!("{name} is a link, or no plain file; run `rm {name}`"));
    let mut options = File::options();
    options.read(true).write(true).mode(0o600).custom_flags(OFlag::O_NOFOLLOW.bits());
    let file = match options.clone().create_new(true).open(path) {
        Ok(file) if this_user() == ROOT => {
            return fchown(&file, Some(folder_owner), None).map(|()| file);
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => options.open(path),
        made => return made,
    };
    let status = file.as_ref().map_or_else(|_| fs::symlink_metadata(path), File::metadata)?;
    if !status.is_file() || status.nlink() > 1 {
        return Err(no_lock());
    }
    if file.is_err() && status.uid() != this_user()
        || !is_trusted(status.uid()) && status.uid() != folder_owner
    {
        return Err(not_ours(path, status.uid()));
    }
    let file = file?;
    if status.mode() & 0o077 != 0 {
        file.set_permissions(Permissions::from_mode(0o600))?;
    }
    Ok(file)
}

/// Opens a secret to be read. Its group may read it, as in a container's shared volume. It must be
/// closed to others, and not of another user's choosing: root reads another user's only from a
/// folder where none but root can have put it.
pub fn open_secret(path: &Path) -> io::Result<File> {
    check_whole_way(path)?;
    // A pipe with no writer would otherwise keep this waiting, before it could be refused.
    let file = File::options().read(true).custom_flags(OFlag::O_NONBLOCK.bits()).open(path)?;
    let status = file.metadata()?;
    if !is_trusted(status.uid()) {
        let folder = folder_of(&path.canonicalize()?)?;
        if folder.uid() != ROOT || folder.mode() & 0o022 != 0 {
            return Err(not_ours(path, status.uid()));
        }
    }
    let mode = status.mode() & 0o777;
    if mode & 0o037 != 0 {
        let advice = "run `chmod 600` on it, or 640 if its group is to read it";
        let problem = format!("its mode is {mode:o}, which lets others in; {advice}");
        return Err(refusal(problem));
    }
    nix::fcntl::fcntl(&file, nix::fcntl::FcntlArg::F_SETFL(OFlag::empty()))?;
    Ok(file)
}

/// As [`File::create`], for a result that the user has named. It makes a new file in place of any
/// old one, so nothing is emptied through a link. Under `sudo` the file is the caller's.
///
/// A device or a pipe, such as `/dev/stdout`, is written as it is.
pub fn create(path: &Path) -> io::Result<File> {
    check_way(path)?;
    if let Ok(target) = fs::metadata(path)
        && (!target.is_file() || path.is_symlink() && path.starts_with("/dev"))
    {
        let entry = fs::symlink_metadata(path)?;
        if entry.is_symlink() && !is_trusted(entry.uid()) {
            return Err(not_ours(path, entry.uid()));
        }
        return File::options().append(true).open(path);
    }
    // If it stays, the next line says so.
    let _ = fs::remove_file(path);
    let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    // Some file systems have no owners.
    let _ = fchown(&file, sudo_caller(), None);
    Ok(file)
}
