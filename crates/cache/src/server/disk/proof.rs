//! The proof that a disk is as the last process left it.
//!
//! An old copy of a disk passes every checksum, so the proof has to be kept somewhere else. It is a
//! count of the log's flushes, in memory that outlives the process and is lost when the machine
//! restarts. The count is raised after each flush, before anything is acknowledged.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;

use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use nix::unistd::geteuid;
use oncue_store::encode;
use xxhash_rust::xxh3::xxh3_128;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// How far a log has come.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct FlushCount {
    /// Drawn anew at each start without a proof, since two copies of a log can reach one count.
    pub(super) series: u64,
    pub(super) flushes: u64,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Record {
    /// A restored image of the machine's memory has an old record along with its old disk.
    machine_generation: u128,
    count: FlushCount,
}

/// One server's record, locked against other processes.
pub(super) struct Proof {
    file: File,
    /// What the last process left.
    last: Option<Record>,
}

impl Proof {
    /// Opens the record of a server, in a folder of this user's own inside `memory_dir`.
    pub(super) fn open(memory_dir: &Path, cluster: &str, server: &str) -> io::Result<Self> {
        if statfs(memory_dir)?.filesystem_type() != TMPFS_MAGIC {
            return Err(io::Error::other("it is not a tmpfs"));
        }
        let folder = memory_dir.join(format!("oncue-{}", geteuid()));
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let status = folder.symlink_metadata()?;
        if !status.is_dir() || status.uid() != geteuid().as_raw() || status.mode() & 0o022 != 0 {
            return Err(io::Error::other(format!("others can write to {}", folder.display())));
        }
        let path = folder.join(format!("{:032x}", xxh3_128(&encode(&(cluster, server)))));
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        super::lock(&file)?;
        let mut bytes = [0; size_of::<Record>()];
        let last = file.read_exact_at(&mut bytes, 0).ok().map(|()| zerocopy::transmute!(bytes));
        // This takes the record's memory, so that no later write can fail for want of it.
        file.write_all_at(&bytes, 0)?;
        Ok(Self { file, last })
    }

    /// How many flushes the server's log is known to have had.
    pub(super) fn flushes(&self) -> u64 {
        self.last.as_ref().map_or(0, |last| last.count.flushes)
    }

    /// Whether a log that has come this far holds all that the last process acknowledged.
    pub(super) fn covers(&self, log: FlushCount) -> bool {
        self.last.as_ref().is_some_and(|Record { machine_generation, count }| {
            *machine_generation == oncue::machine_generation()
                && count.series == log.series
                && count.flushes <= log.flushes
        })
    }

    pub(super) fn write(&self, count: FlushCount) -> io::Result<()> {
        let record = Record { machine_generation: oncue::machine_generation(), count };
        self.file.write_all_at(record.as_bytes(), 0)
    }
}
