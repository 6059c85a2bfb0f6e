//! What `oncue backup` is sent, and what `oncue restore` reads.

// The command has no library, so these are links to its files. A package gets copies of them.
mod archive;
mod order;

use archive::{Frame, Saved, SavedCache, Writer};
use oncue_store::{ScanPart, decode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The input is a list of pieces. Each is tried as a part of a scan, and as a frame of a file.
pub(crate) fn run(input: &[u8]) {
    _ = frames_of(input);
    let Ok(pieces) = decode::<Vec<&[u8]>>(input) else { return };
    let mut rest = Vec::new();
    let parts = pieces.iter().filter_map(|piece| decode::<ScanPart>(piece).ok());
    let values = parts.flat_map(|part| part.into_values(&mut rest)).flatten();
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

/// Each two bytes are a sound frame. If their order passes, every shard was scanned, and the keys
/// that a restore would write, which it picks by their scans' numbers, are those that it checked.
pub(crate) fn run_order(input: &[u8]) {
    let frame = |&[kind, detail]: &[u8; 2]| {
        let (scan, detail) = (u64::from(kind >> 2 & 3), usize::from(detail));
        let cache = |place: usize| SavedCache {
            name: (detail >> (2 + place) & 1).to_string(),
            shards: [1, 2, 0, usize::MAX][detail >> (4 + 2 * place) & 3],
            quota_mib: None,
        };
        let key = Saved { key: vec![kind], value: Vec::new(), flags: 0, expires_unix_ms: None };
        match kind & 3 {
            0 => Frame::Caches((0..(detail & 3).min(2)).map(cache).collect()),
            1 => Frame::Begun { scan, cache: detail & 3, shard: detail >> 2 & 3 },
            2 => Frame::Keys(scan, vec![key]),
            _ => Frame::Finished(scan),
        }
    };
    let (frames, mut file) = (Vec::from_iter(input.as_chunks().0.iter().map(frame)), Vec::new());
    let mut writer = Writer::new(&mut file).unwrap();
    frames.iter().chain([&Frame::End]).for_each(|frame| writer.put(frame).unwrap());
    let read = order::read(&file[..], |_, _, _, batches: &mut usize| *batches += 1);
    let Ok((caches, scans)) = read else { return };
    for cache in caches.iter().filter(|it| it.shards > 0) {
        assert_eq!(scans.values().filter(|it| it.0.cache == cache.name).count(), cache.shards);
    }
    for (scan, (origin, checked)) in scans {
        assert!(origin.shard < origin.shards);
        let written = frames.iter().filter(|it| matches!(it, Frame::Keys(of, _) if *of == scan));
        assert_eq!(written.count(), checked, "keys of another scan would be restored");
    }
}
