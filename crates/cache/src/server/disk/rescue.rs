//! Telling damage in a log from its end, and keeping the sound writes that lie after the damage.
//!
//! The library takes a bad batch in its last file for a write that a power cut tore, and cuts the
//! file off there. After a bad entry anywhere else, the replica is filled again and the rest of its
//! log is purged. Either way, the writes that follow the damage may have no other copy.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::filler::{self, Filler};
use super::folder::{dated, files, flush, flush_aside};
use super::headers::drop_from_page_cache;
use super::proof::FlushCount;
use super::stamp::{BEYOND_ALL, Stamped};
use super::tally::Tally;
use super::unreadable::{self, Content};
use super::{batches, search};
use crate::Error;

/// What a log's files show of themselves.
#[derive(Default)]
pub(super) struct Findings {
    /// No flush after this one was reported, if the stamp is sound.
    pub(super) stamped: Option<u64>,
    /// The log has had at least this many flushes.
    flushes_min: u64,
    /// A file has lost whole batches at its end, which no checksum shows.
    pub(super) has_a_gap: bool,
    /// The first damaged file, and all the later ones.
    to_keep: Vec<PathBuf>,
    /// Those of them in which a block cannot be read.
    unreadable: Vec<PathBuf>,
}

/// What a log says of itself at its last flush that can be read.
#[derive(Clone, Copy, Default)]
pub(super) struct LastFlush {
    pub(super) count: FlushCount,
    /// Some replica has had a term.
    pub(super) has_been_used: bool,
    /// The latest promises of some shard are missing.
    pub(super) has_a_hole: bool,
}

impl Findings {
    /// Reads the log in the folder `log`, which may be missing, and changes nothing.
    pub(super) fn of(log: &Path, stamped: Option<Stamped>) -> io::Result<Self> {
        examine(log, stamped, unreadable::read)
    }

    /// Whether a file has a bad batch, other than a last one that a power cut tore.
    pub(super) fn is_damaged(&self) -> bool {
        !self.to_keep.is_empty()
    }

    /// Whether a log that ends at `last` may lack writes that were acknowledged. A start and an
    /// export both go by this. `proved_flushes` is the count in memory, or 0 if there is none.
    pub(super) fn has_lost_writes(&self, last: LastFlush, proved_flushes: u64) -> bool {
        let flushes = last.count.flushes;
        last.has_a_hole
            // A new log after a record in memory is just an empty disk.
            || last.has_been_used && flushes < proved_flushes
            || self.stamped.map_or(last.has_been_used, |it| flushes < it.max(self.flushes_min))
    }
}

/// Puts the first damaged file of `folder`'s log, and all the later ones, in a new folder inside
/// `damaged/`. It comes before the log is opened, and leaves that with the same bytes, as far as
/// they can be read.
pub(super) fn keep_damaged_log(folder: &Path, stamped: Option<Stamped>) -> Result<Findings, Error> {
    let log = folder.join("log");
    let findings = examine(&log, stamped, read).map_err(Error::at(&log))?;
    let Some(first) = findings.to_keep.first() else { return Ok(findings) };
    let aside = folder.join("damaged").join(dated("log"));
    let (first, shown) = (first.display(), aside.display());
    if let Err(cause) = keep(&findings.to_keep, &aside) {
        // Every further start would leave another half of a copy.
        let _ = fs::remove_dir_all(&aside);
        return Err(Error::Invalid(format!(
            "{first} is damaged, and cannot be copied to {shown} ({cause}); free some space"
        )));
    }
    tracing::warn!("{first} is damaged, and a copy is kept in {shown}");
    // The library would give up at such a block. The file itself stays in `damaged/`, in case the
    // device recovers.
    for path in &findings.unreadable {
        let replace = |it: Content| oncue_files::replace(path, |file| file.write_all(&it.bytes));
        unreadable::read(path).and_then(replace).map_err(Error::at(path))?;
    }
    Ok(findings)
}

fn examine(
    log: &Path,
    stamp: Option<Stamped>,
    read: fn(&Path) -> io::Result<Content>,
) -> io::Result<Findings> {
    // An open stamp's count holds only together with an end that the log itself shows.
    let stamped = |end: Option<u64>| {
        let by_end = |it: Stamped| end.map_or(BEYOND_ALL, |flushes| flushes.max(it.flushes));
        stamp.map(|it| if it.is_open { by_end(it) } else { it.flushes })
    };
    let mut findings = Findings { stamped: stamped(None), ..Findings::default() };
    if !log.try_exists()? {
        return Ok(findings);
    }
    // The entries that a purge has rewritten are the oldest.
    let copies = files(log, "rewrite")?;
    let (last_copy, paths) = (copies.last().cloned(), [copies, files(log, "raftlog")?].concat());
    // The last tally of a sound batch, and the file that must go on from it.
    let (mut last, mut next_file): (Option<Tally>, _) = (None, None);
    for (position, path) in paths.iter().enumerate() {
        let Content { bytes, is_whole } = read(path)?;
        let (number, mut tallies) = (batches::file_number(path), Vec::new());
        let end = batches::walk(&bytes, number, |it| tallies.extend(Tally::find_all(it.index)));
        let filler = tallies.last().or(last.as_ref()).map(|it| Filler::new(it.log_id, number));
        let is_damaged = !filler::is_room(&bytes, end, filler);
        let mut is_torn = is_damaged
            && Some(path) == last_copy.as_ref()
            && search::is_torn_copy(&bytes, number, end);
        if path.extension() == Some("raftlog".as_ref()) {
            let is_joined = next_file == Some(number);
            let seam = last.filter(|_| is_joined).zip(tallies.first());
            findings.has_a_gap |= seam.is_some_and(|(last, next)| next.flushes != last.flushes + 1);
            last = tallies.last().copied().or(last);
            next_file = (!is_damaged && (is_joined || !tallies.is_empty())).then_some(number + 1);
            if let Some(last) = last {
                let later = Tally::find_all(&bytes[end..]).filter(|it| it.log_id == last.log_id);
                let flushed = later.map(|it| it.flushes.saturating_sub(1));
                findings.flushes_min = flushed.fold(findings.flushes_min, u64::max);
                // On a full disk the library can leave a blank file after the one that it uses.
                if is_written(&bytes) {
                    findings.stamped = stamped(shown_end((&bytes, number), end, last));
                }
                // Nobody was told of a batch that neither the stamp nor a later batch vouches for.
                is_torn = position + 1 == paths.len()
                    && findings
                        .stamped
                        .is_some_and(|it| it.max(findings.flushes_min) <= last.flushes);
            }
        }
        findings.unreadable.extend((!is_whole).then(|| path.clone()));
        if (is_damaged && !is_torn || !is_whole) && findings.to_keep.is_empty() {
            findings.to_keep = paths[position..].to_vec();
        }
    }
    Ok(findings)
}

/// The last flush of all, if the file shows that none came after it. The framing holds up to `end`,
/// and `last` is the latest tally before that.
fn shown_end((file, number): (&[u8], u64), mut end: usize, mut last: Tally) -> Option<u64> {
    // The library reads on past rotten entries, so what counts is the end after those.
    for (batch, batch_end) in search::batches_from(file, end, number, Some(last.log_id)) {
        let is_later = |it: &Tally| it.log_id == last.log_id && it.flushes > last.flushes;
        if let Some(tally) = Tally::find_all(batch.index).find(is_later) {
            (end, last) = (batch_end, tally);
        }
    }
    Filler::new(last.log_id, number).shows_end(file, end).then_some(last.flushes)
}

fn read(path: &Path) -> io::Result<Content> {
    let file = File::open(path)?;
    // A killed process may have left a batch unflushed, and no later one may overtake that.
    file.sync_data()?;
    drop_from_page_cache(&file)?;
    unreadable::read(path)
}

fn is_written(bytes: &[u8]) -> bool {
    bytes.iter().any(|&byte| byte != 0)
}

fn keep(paths: &[PathBuf], aside: &Path) -> io::Result<()> {
    fs::create_dir_all(aside)?;
    for path in paths {
        let kept = aside.join(path.file_name().expect("it is inside the log"));
        // The library cuts nothing off a sound file, and never sees an unreadable one. So those
        // need only a second name.
        let Content { bytes, is_whole } = read(path)?;
        if is_whole
            && is_written(&bytes[batches::sound_bytes(&bytes, batches::file_number(path))..])
        {
            fs::copy(path, &kept)?;
            File::open(&kept)?.sync_all()?;
        } else {
            fs::hard_link(path, &kept)?;
        }
    }
    flush(aside).and_then(|()| flush_aside(aside))
}
