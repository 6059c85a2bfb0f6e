//! A second record of whose a folder is, since one flipped bit can take the log's.
//!
//! It counts only if the log names nobody. A folder may lack it, and one that cannot be read counts
//! for nothing, so it never keeps a server from its own folder.

use std::fs;
use std::io::Write;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use super::Disk;
use super::identity::Identity;
use crate::ServerConfig;

const OWNER_FILE: &str = "owner";

/// The identity in a folder's file, if it has a sound one.
pub(super) fn read(folder: &Path) -> Option<Vec<u8>> {
    let bytes = fs::read(folder.join(OWNER_FILE)).ok()?;
    let (identity, &checksum) = bytes.split_last_chunk()?;
    (xxh3_64(identity) == u64::from_le_bytes(checksum)).then(|| identity.into())
}

impl Disk {
    /// Comes once the log names this server, so that a start that is refused claims nothing.
    pub(in crate::server) fn keep_owner(&self, config: &ServerConfig) {
        let identity = Identity::of_owner(config).to_bytes();
        if read(&self.folder).as_ref() == Some(&identity) {
            return;
        }
        let bytes = [&identity[..], &xxh3_64(&identity).to_le_bytes()].concat();
        let path = self.folder.join(OWNER_FILE);
        // One that names another server must go, even if there is no room for ours.
        let _ = fs::remove_file(&path);
        if let Err(error) = oncue_files::replace(&path, |file| file.write_all(&bytes)) {
            tracing::warn!("cannot write {}, and goes on without: {error}", path.display());
        }
    }
}
