//! A second record of the secret in a log's [tallies](super::tally), for when its start is damaged.
//! Without the secret, an export could only guess which of the later batches are the log's own.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use super::batches::{self, Batch};
use super::tally::Tally;
use super::unreadable;

const FILE: &str = "log-id";
/// A log that is damaged gives way to one with another secret, and its copy still needs the old.
const KEPT_MAX: usize = 16;

/// Writes it into a data folder, unless that has it. A full disk must not stop a start.
pub(super) fn keep(folder: &Path, log_id: u64) {
    let earlier = read(folder);
    if !earlier.contains(&log_id) {
        let all = [log_id].into_iter().chain(earlier).take(KEPT_MAX);
        let bytes = Vec::from_iter(all.flat_map(|log_id| Tally { log_id, flushes: 0 }.to_bytes()));
        let _ = oncue_files::replace(&folder.join(FILE), |file| file.write_all(&bytes));
    }
}

fn read(folder: &Path) -> Vec<u64> {
    let bytes = fs::read(folder.join(FILE)).unwrap_or_default();
    Tally::find_all(&bytes).map(|it| it.log_id).collect()
}

/// The secret of the log that has these files, from where no value can be.
pub(super) fn find(paths: &[PathBuf]) -> Option<u64> {
    paths.iter().find_map(|path| {
        let (bytes, mut framed) = (unreadable::read(path).ok()?.bytes, None);
        let take = |batch: Batch| framed = framed.or_else(|| Tally::find_all(batch.index).last());
        batches::walk(&bytes, batches::file_number(path), take);
        let is_its_own = |&log_id: &u64| Tally::find_all(&bytes).any(|it| it.log_id == log_id);
        // The file is in `log/`, or in a folder inside `damaged/`.
        let recorded = || path.ancestors().skip(2).take(2).flat_map(read).find(is_its_own);
        framed.map(|it| it.log_id).or_else(recorded)
    })
}
