//! The number of the disk format, and how a folder passes from one format to the next.
//!
//! A new format only adds to the one before, in the ways that [`oncue_store::decode_record`] and
//! new variants of enums allow. So old entries, promises and snapshots are read where they lie, and
//! a conversion rewrites no data and needs no room. It only raises the number, which keeps earlier
//! releases out. The number is in three places, and a start raises them in this order:
//!
//! 1. the `owner` file, by a rename;
//! 2. the identity in the log, in the same atomic batch as the first thing that is written there;
//! 3. the stamp, in place.
//!
//! A crash may leave any of them behind, and the next start raises the rest. That is as far as
//! [`FORMAT`]. A later one takes the first two steps, and is then in force. It comes from the map,
//! or from the first entry or snapshot that needs it, if a leader's map is ahead of this server's.
//!
//! A snapshot has its own number, which it keeps until it is replaced. Copies in `set-aside/` and
//! `damaged/` never change.

use std::path::Path;

use oncue_store::{decode, encode};

use crate::Error;

/// What a start raises a folder to. Beyond that, the identity in the log has the format.
pub(super) const FORMAT: u32 = crate::format::FIRST_IN_MAPS;
/// The first format that was released. Every later release reads it, so this never rises.
const OLDEST: u32 = 11;
/// The first format in which a secret marks each entry and each chunk of a snapshot.
pub(super) const FIRST_WITH_SECRETS: u32 = 13;

/// Fails unless this release reads `format`. `what` is the folder or file that has it.
pub(super) fn check(what: &Path, format: u32) -> Result<(), Error> {
    let newest = crate::newest_format();
    if (OLDEST..=newest).contains(&format) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{} is in disk format {format}, and this release reads only formats {OLDEST} to {newest}; \
         run the release that wrote it, or give this server an empty folder to fill from the other \
         replicas",
        what.display()
    )))
}

/// Puts [`FORMAT`] in place of the number that a record begins with, if that is an earlier one.
pub(super) fn raise(record: &[u8]) -> Option<Vec<u8>> {
    let format: u32 = decode(record).ok().filter(|format| (OLDEST..FORMAT).contains(format))?;
    Some([&encode(&FORMAT), record.strip_prefix(&*encode(&format))?].concat())
}

/// The format to write in a folder that has this identity.
pub(super) fn in_force(identity: Option<&[u8]>) -> u32 {
    identity.and_then(|record| decode(record).ok()).map_or(FORMAT, |format| FORMAT.max(format))
}
