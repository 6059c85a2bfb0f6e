//! Whose a folder is.
//!
//! The log says so, but one flipped bit can take that record. The file `owner` is a second one,
//! which counts only if the log names nobody. A used folder that has lost both may be any server's,
//! so it is refused until an operator writes the server's name into that file.

use std::fs;
use std::io::Write;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use super::format;
use super::identity::{self, Identity};
use super::rescue::Findings;
use super::salvage::{self, Salvage};
use super::stamp::{self, Stamped};
use crate::{Error, ServerConfig};

const OWNER_FILE: &str = "owner";

/// Fails unless this server may use its folder, and changes nothing. Returns false for a sound log
/// that has never named a server, which is this one's only if the map fits it too.
pub(super) fn check(config: &ServerConfig) -> Result<bool, Error> {
    let (folder, name) = (&config.data_dir, &config.name);
    let (log, path) = (folder.join("log"), folder.join(OWNER_FILE));
    let (stamped, in_file) = (stamp::read(folder)?, read(folder));
    identity::check_format(in_file.as_deref(), folder)?;
    let in_log = salvage::find_identity(&log).map_err(Error::at(&log))?;
    if let Some(owner) = in_log.or(in_file) {
        return identity::check_owner(Some(&owner), config).map(|()| true);
    }
    let text = fs::read_to_string(&path);
    if text.is_ok_and(|text| text.trim_start_matches('\u{feff}').trim() == name) {
        return Ok(true);
    }
    if never_had_an_owner(folder, stamped).map_err(Error::at(&log))? {
        return Ok(stamped.is_none());
    }
    Err(Error::Invalid(format!(
        "{} has been used, and is too damaged to say by which server; give {name} an empty \
         folder, or, if this one is surely its own, put just the name {name} in {}",
        folder.display(),
        path.display()
    )))
}

/// Whether a folder is new, or has all of a log in which no server was named. Format 11 left
/// imported folders like that.
fn never_had_an_owner(folder: &Path, stamped: Option<Stamped>) -> std::io::Result<bool> {
    let findings = Findings::of(&folder.join("log"), stamped)?;
    if findings.is_damaged() {
        return Ok(false);
    }
    let log = Salvage::of_log(&folder.join("log"))?;
    let has_snapshots = folder.join("snapshots").read_dir().is_ok_and(|mut it| it.next().is_some());
    Ok(log.first_tally.is_none_or(|tally| tally.flushes == 1)
        && !log.has_a_gap
        && !findings.has_lost_writes(log.last_flush, 0)
        && (stamped.is_some() || !has_snapshots))
}

/// The identity in a folder's file, if it has a sound one.
pub(super) fn read(folder: &Path) -> Option<Vec<u8>> {
    let bytes = fs::read(folder.join(OWNER_FILE)).ok()?;
    let (identity, &checksum) = bytes.split_last_chunk()?;
    (xxh3_64(identity) == u64::from_le_bytes(checksum)).then(|| identity.into())
}

/// Writes the file if it says anything else, but never lowers its format. A full disk must not stop
/// a start, so it never fails.
pub(super) fn keep(folder: &Path, owner: &Identity) {
    let (path, saved) = (folder.join(OWNER_FILE), read(folder));
    let owner = owner.raised_to(format::in_force(saved.as_deref())).to_bytes();
    match saved {
        Some(saved) if saved == owner => return,
        // One that names another server must go, even if there is no room for ours.
        Some(saved) if identity::names(&saved) != identity::names(&owner) => {
            let _ = fs::remove_file(&path);
        }
        _ => {}
    }
    let bytes = [&owner[..], &xxh3_64(&owner).to_le_bytes()].concat();
    if let Err(error) = oncue_files::replace(&path, |file| file.write_all(&bytes)) {
        tracing::warn!("cannot write {}, and goes on without: {error}", path.display());
    }
}
