//! Keeping the sound writes that lie after damage in a log.
//!
//! The library takes a bad batch in its last file for a write that a power cut tore, and cuts the
//! file off there. After a bad entry anywhere else, the replica is filled again and the rest of its
//! log is purged. Either way, the writes that follow the damage may have no other copy.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::headers::drop_from_page_cache;
use super::scrub::files;
use super::{batches, dated};
use crate::Error;

/// Puts the first damaged file of `folder`'s log, and all the later ones, in a new folder inside
/// `damaged/`. It comes before the log is opened, and changes nothing in the log.
pub(super) fn keep_damaged_log(folder: &Path) -> Result<(), Error> {
    let log = folder.join("log");
    let paths = files_from_first_damage(&log).map_err(Error::at(&log))?;
    let Some(first) = paths.first() else { return Ok(()) };
    let aside = folder.join("damaged").join(dated("log"));
    let (first, shown) = (first.display(), aside.display());
    if let Err(cause) = keep(&paths, &aside) {
        // Every further start would leave another half of a copy.
        let _ = fs::remove_dir_all(&aside);
        return Err(Error::Invalid(format!(
            "{first} is damaged, and cannot be copied to {shown} ({cause}); free some space"
        )));
    }
    tracing::warn!("{first} is damaged or was torn by a power cut, and a copy is kept in {shown}");
    Ok(())
}

fn files_from_first_damage(log: &Path) -> io::Result<Vec<PathBuf>> {
    if !log.exists() {
        return Ok(Vec::new());
    }
    // The entries that a purge has rewritten are the oldest.
    let mut paths = [files(log, "rewrite")?, files(log, "raftlog")?].concat();
    for index in 0..paths.len() {
        if is_damaged(&paths[index])? {
            return Ok(paths.split_off(index));
        }
    }
    Ok(Vec::new())
}

/// Zeros at the end are the room that a killed process had made for its next writes.
fn is_damaged(path: &Path) -> io::Result<bool> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    drop_from_page_cache(&file)?;
    file.read_to_end(&mut bytes)?;
    let end = batches::sound_bytes(&bytes, batches::file_number(path));
    Ok(bytes[end..].iter().any(|&byte| byte != 0))
}

fn keep(paths: &[PathBuf], aside: &Path) -> io::Result<()> {
    fs::create_dir_all(aside)?;
    for path in paths {
        let kept = aside.join(path.file_name().expect("it is inside the log"));
        // The library cuts nothing off a sound file, so that needs only a second name.
        if is_damaged(path)? {
            fs::copy(path, &kept)?;
            File::open(&kept)?.sync_all()?;
        } else {
            fs::hard_link(path, &kept)?;
        }
    }
    aside.ancestors().take(3).try_for_each(|folder| File::open(folder)?.sync_all())
}
