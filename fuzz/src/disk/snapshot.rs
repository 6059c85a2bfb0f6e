//! The decoder behind the checksums takes any bytes. Whatever snapshot it makes of them comes back
//! from a harmed file whole or not at all, and never as another shard's.

use arbitrary::Unstructured;
use oncue_cache::snapshots;
use oncue_store::{Snapshot, SnapshotReader};

use super::{Harm, assert_is_corruption, harm_file, scratch};

pub(crate) fn run(input: &[u8]) {
    let mut input = Unstructured::new(input);
    let Ok(harms) = input.arbitrary::<Vec<Harm>>() else { return };
    let Ok(Some(snapshot)) = SnapshotReader::new(1).push(input.take_rest()) else {
        return;
    };

    for format in [12, 13] {
        check(format, snapshot.clone(), &harms);
    }
}

fn check(format: u32, snapshot: Snapshot, harms: &[Harm]) {
    let folder = scratch();
    let path = folder.path().join("snapshot");
    snapshots::write_paced(&path, (1, format), snapshot.clone(), || false, || false).unwrap();
    let chunks = |snapshot: Snapshot| Vec::from_iter(snapshot.into_chunks());
    let read = |shard_id| snapshots::read(&path, shard_id, 1);
    let written = chunks(read(1).unwrap().unwrap());
    assert_eq!(written.concat().len(), chunks(snapshot).concat().len());
    assert!(read(2).is_err());
    harm_file(&path, harms);
    match read(1) {
        Ok(found) => assert_eq!(chunks(found.unwrap()), written),
        Err(error) => assert_is_corruption(&error),
    }
}
