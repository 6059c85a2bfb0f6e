//! Records what callers asked of the store and what they got, for the history checker.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use oncue_history::{Ending, Event, Record};
use parking_lot::Mutex;

use super::lanes::Lanes;
use crate::node::{BuilderSpec, NodeSpec};
use crate::plan::Plan;

/// Of a whole run. A longer one records an even sample of its reads, and still all of its writes.
const READS_MAX: f64 = 16e6;
/// Cores do not get equal shares of the responses.
const LANE_SLACK: f64 = 1.3;

pub(super) struct Recorder {
    reads: Lanes<Mutex<Reads>>,
    /// One read in this many is kept.
    stride: u64,
    /// Each write is here as it started, and again once it has ended.
    writes: Lanes<Mutex<Vec<[u8; Record::BYTES]>>>,
    /// Builder processes take turns at IDs, so that no two clients or writes have the same.
    next_id: AtomicU32,
    processes: u32,
    path: PathBuf,
}

struct Reads {
    seen: u64,
    kept: Vec<[u8; Record::BYTES]>,
}

impl Recorder {
    /// `cores` is the number of threads that hear reads.
    pub(super) fn new(plan: &Plan, node: &NodeSpec, spec: &BuilderSpec, cores: usize) -> Self {
        let calls_per_page =
            plan.workload.caches().map(|(index, _)| plan.workload.services[index].calls_per_page);
        let pages = plan.pages_per_second() * spec.page_share * plan.end_ns() as f64 / 1e9;
        let reads = pages * calls_per_page.sum::<f64>();
        let stride = (reads * f64::from(spec.processes) / READS_MAX).ceil().max(1.0);
        let room = 10_000 + (reads / stride * LANE_SLACK) as usize / cores;
        let writes = pages * plan.workload.calls_per_page() * plan.workload.write_share();
        let writes = writes * (plan.size.shards / plan.size.servers) as f64;
        let write_room = 1_000 + (2.0 * writes * LANE_SLACK) as usize / cores;
        Self {
            reads: Lanes::new(cores, || Mutex::new(Reads { seen: 0, kept: touched(room) })),
            stride: stride as u64,
            writes: Lanes::new(cores, || Mutex::new(touched(write_room))),
            next_id: AtomicU32::new(1 + spec.number),
            processes: spec.processes,
            path: file_in(&node.folder),
        }
    }

    /// For a client or a write. It is never that of a preloaded value.
    pub(super) fn new_id(&self) -> u32 {
        self.next_id.fetch_add(self.processes, Relaxed)
    }

    pub(super) fn add_read(&self, record: Record) {
        let mut reads = self.reads.own().lock();
        reads.seen += 1;
        if reads.seen.is_multiple_of(self.stride) && reads.kept.len() < reads.kept.capacity() {
            reads.kept.push(record.to_bytes());
        }
    }

    pub(super) fn add_write(&self, record: Record) {
        self.writes.own().lock().push(record.to_bytes());
    }

    pub(super) fn save(&self) -> io::Result<()> {
        let mut file = BufWriter::new(oncue_files::create(&self.path)?);
        // Reads first, so that every write that one of them saw is recorded by now.
        for reads in self.reads.iter() {
            let kept = std::mem::take(&mut reads.lock().kept);
            file.write_all(kept.as_flattened())?;
        }
        let mut writes = BTreeMap::new();
        let lanes = self.writes.iter().flat_map(|lane| std::mem::take(&mut *lane.lock()));
        for record in lanes.filter_map(|bytes| Record::from_bytes(&bytes)) {
            if let Event::Write { id, ending } = record.event
                && (!matches!(ending, Ending::Never) || !writes.contains_key(&id))
            {
                writes.insert(id, record);
            }
        }
        writes.values().try_for_each(|record| file.write_all(&record.to_bytes()))?;
        file.flush()
    }
}

/// Room that is written once now, so that no page fault falls in the measured time.
fn touched(records: usize) -> Vec<[u8; Record::BYTES]> {
    let mut room = vec![[u8::MAX; Record::BYTES]; records];
    std::hint::black_box(&mut room).clear();
    room
}

fn file_in(folder: &Path) -> PathBuf {
    folder.with_extension("history")
}

/// What the builder with this folder recorded.
pub(crate) fn load_history(folder: &Path, records: &mut Vec<Record>) -> io::Result<()> {
    for bytes in fs::read(file_in(folder))?.as_chunks().0 {
        records.push(Record::from_bytes(bytes).ok_or(io::ErrorKind::InvalidData)?);
    }
    Ok(())
}
