//! The file in which a steward keeps its records of other servers' shards.

use std::io::Write;
use std::{fs, io};

use oncue_store::{decode_record, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::open::Disk;
use crate::server::records::Records;

const RECORDS_FILE: &str = "records";

impl Disk {
    /// A file that is missing or damaged remembers nothing. The other stewards have their own.
    pub(in crate::server) fn read_records(&self) -> Records {
        let read = || {
            let bytes = fs::read(self.folder.join(RECORDS_FILE)).ok()?;
            let (content, &checksum) = bytes.split_last_chunk()?;
            (xxh3_64(content) == u64::from_le_bytes(checksum))
                .then(|| decode_record(content).ok())?
        };
        read().unwrap_or_default()
    }

    /// Returns the size of the file, once that is flushed.
    pub(in crate::server) fn save_records(&self, records: &Records) -> io::Result<usize> {
        let mut bytes = encode(records);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        oncue_files::replace(&self.folder.join(RECORDS_FILE), |file| file.write_all(&bytes))?;
        Ok(bytes.len())
    }
}
