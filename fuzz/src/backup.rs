//! What `oncue backup` is sent, and what `oncue restore` reads.

// The command has no library.
#[path = "../../crates/cli/src/commands/backup/archive.rs"]
mod archive;

use archive::{Frame, Writer};
use oncue_store::{ScanPart, decode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The input is a list of pieces. Each is tried as a part of a scan, and as a frame of a file.
pub(crate) fn run(input: &[u8]) {
    _ = frames_of(input);
    let Ok(pieces) = decode::<Vec<&[u8]>>(input) else { return };
    let mut rest = Vec::new();
    let parts = pieces.iter().filter_map(|piece| decode::<ScanPart>(piece).ok());
    let values = parts.flat_map(|part| part.into_values(&mut rest));
    assert!(values.map(|(key, it)| key.len() + it.bytes.len()).sum::<usize>() <= input.len());

    let (mut file, mut checksum) = (Vec::new(), 0);
    Writer::new(&mut file).unwrap();
    for piece in pieces {
        checksum = xxh3_64_with_seed(piece, checksum);
        let length = (piece.len() as u32).to_le_bytes();
        file.extend([&length[..], &checksum.to_le_bytes(), piece].concat());
    }
    assert!(archive::is_backup(&file[..]).unwrap());
    let Some(frames) = frames_of(&file) else { return };
    assert_eq!(frames_of(&file[..checksum as usize % file.len()]), None, "a cut was not noticed");
    let mut copy = Vec::new();
    let mut writer = Writer::new(&mut copy).unwrap();
    frames.iter().chain([&Frame::End]).for_each(|frame| writer.put(frame).unwrap());
    assert_eq!(frames_of(&copy), Some(frames));
}

fn frames_of(file: &[u8]) -> Option<Vec<Frame>> {
    let mut frames = Vec::new();
    let take = |frame| {
        frames.push(frame);
        Ok(())
    };
    archive::read(file, take).ok().map(|()| frames)
}
