//! The end of the log's open file.
//!
//! While batches land on flushed [filler](super::filler), the log itself shows whether its last one
//! was torn, and the stamp is *open*. Before anything that the filler would not show, the stamp is
//! closed, and only its count then tells a tear from damage.
//!
//! Filler also saves time. The first flush of a block must flush the file system's record of it,
//! which with a journal waits for everyone else's writes. One such flush now pays for hundreds.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::filler::{Filler, MARK_BYTES, SECTOR_BYTES};
use super::log_file::{LOG_FILE_BYTES, LogFile};
use super::stamp::Stamper;
use super::tally::Tally;

/// Filler is written this much at a time. A batch of more gets none, since writing it twice would
/// cost more than the stamp's flush.
const STRETCH_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 4096;
/// The filler that a batch must leave: room for its mark, and for a hole after that.
const MARGIN_BYTES: usize = MARK_BYTES + 2 * SECTOR_BYTES;

/// Whoever appends, flushes or fills must hold the log's lock on writes.
#[derive(Default)]
pub(super) struct Tail {
    pub(super) stamper: Stamper,
    open: Mutex<Option<OpenFile>>,
}

struct OpenFile {
    file: Arc<LogFile>,
    /// Known once a batch in this file is flushed, whose tally lets a start know it too.
    filler: Option<Filler>,
    end: usize,
    last_batch_bytes: usize,
    /// Where the filler ends that has been written, and that which has been flushed.
    filled_to: usize,
    flushed_to: usize,
    head: Option<Vec<u8>>,
}

impl OpenFile {
    fn has_filler_for(&self, bytes: usize) -> bool {
        self.end + bytes + MARGIN_BYTES <= self.flushed_to
    }
}

impl Tail {
    pub(super) fn append(&self, file: &Arc<LogFile>, batch: &[u8], at: usize) -> io::Result<()> {
        let mut place = self.open.lock();
        // It is put back only on success, since a failure may have overwritten some filler.
        let open = place.take().filter(|open| Arc::ptr_eq(&open.file, file) && open.end == at);
        let (file, filler, last_batch_bytes) = (Arc::clone(file), None, 0);
        let new = OpenFile { file, filler, end: at, last_batch_bytes, filled_to: 0, flushed_to: 0, head: None };
        let (mut open, end) = (open.unwrap_or(new), at + batch.len());
        let head = open.head.take();
        match open.filler.filter(|_| open.has_filler_for(batch.len())) {
            Some(filler) if oncue_store::on(16) => {
                const B: usize = 512;
                let from = at - at % B;
                let head = head.unwrap_or_else(|| { let mut b = vec![0; at - from]; open.file.read_at(&mut b, from).unwrap(); b });
                let rest = filler.bytes(end + MARK_BYTES..(end + MARK_BYTES).next_multiple_of(B));
                open.file.write_direct(&[&head, batch, &filler.mark(end), &rest], from)?;
                let all = [&head, batch].concat();
                open.head = Some(all[all.len() - end % B..].to_vec());
            }
            Some(filler) => open.file.write_all_at(&[batch, &filler.mark(end)].concat(), at)?,
            None => self.stamper.close().and_then(|()| open.file.write_all_at(batch, at))?,
        }
        *place = Some(OpenFile { end, last_batch_bytes: batch.len(), ..open });
        Ok(())
    }

    /// Comes before a file is cut short.
    pub(super) fn let_go_of(&self, file: &Arc<LogFile>) -> io::Result<()> {
        // The library closes the files of a log that was replaced only after the new one is in use.
        let is_replaced =
            self.open.lock().as_ref().is_some_and(|open| !Arc::ptr_eq(&open.file, file));
        if is_replaced { Ok(()) } else { self.let_go() }
    }

    /// Relies on no filler that there is now.
    pub(super) fn let_go(&self) -> io::Result<()> {
        *self.open.lock() = None;
        self.stamper.close()
    }

    /// Notes the flush of the batch that was appended last.
    pub(super) fn note_flush(&self, tally: Tally) {
        self.stamper.note_flush(tally.flushes);
        if let Some(open) = &mut *self.open.lock() {
            open.filler = Some(Filler::new(tally.log_id, open.file.number));
            open.flushed_to = open.filled_to;
        }
    }

    pub(super) fn file(&self) -> Option<Arc<LogFile>> { self.open.lock().as_ref().map(|it| it.file.clone()) }

    /// Whether the next batch is likely to land on flushed filler.
    pub(super) fn has_filler(&self) -> bool {
        self.open.lock().as_ref().is_some_and(|it| it.has_filler_for(2 * it.last_batch_bytes))
    }

    /// Writes more filler if little is left. The next batch's flush takes it along.
    pub(super) fn fill(&self) {
        let Some(open) = &mut *self.open.lock() else { return };
        let wanted_to = open.end + STRETCH_BYTES.max(4 * open.last_batch_bytes);
        let from = open.filled_to.max(open.end);
        // The library ends a file at this size, and forgives filler only in its last.
        let to = (wanted_to + STRETCH_BYTES).next_multiple_of(PAGE_BYTES);
        let to = to.min(LOG_FILE_BYTES as usize);
        let is_due = open.last_batch_bytes <= STRETCH_BYTES && from < wanted_to.min(to);
        let Some(filler) = open.filler.filter(|_| is_due) else { return };
        if oncue_store::on(16) && from % PAGE_BYTES == 0 {
            open.file.write_direct(&[&filler.bytes(from..to)], from).unwrap();
            open.filled_to = to;
            return;
        }
        // The page cache keeps what one call writes as one piece, and each flush walks all of that.
        let piece_bytes = open.last_batch_bytes.next_power_of_two().max(PAGE_BYTES);
        for start in (from - from % piece_bytes..to).step_by(piece_bytes) {
            let piece = start.max(from)..to.min(start + piece_bytes);
            // It only saves time, so a failure to write it is none of the log's.
            if open.file.write_all_at(&filler.bytes(piece.clone()), piece.start).is_err() {
                return;
            }
            open.filled_to = piece.end;
        }
    }
}
