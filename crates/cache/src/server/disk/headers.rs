//! Two things about log files' headers that the library gets wrong, seen to before it opens them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

pub(super) const VERSION: Range<usize> = 53..61;
/// What batches are padded to. Only the second version has it, and ours are not padded.
pub(super) const ALIGNMENT: Range<usize> = 61..69;
pub(super) const HEADER_BYTES: usize = ALIGNMENT.end;

pub(super) fn prepare(folder: &Path) -> io::Result<()> {
    if !folder.try_exists()? {
        return Ok(());
    }
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<PathBuf>>>()?;
    paths.sort();
    // After a failed flush the page cache can hold writes that the disk does not, and never will.
    paths.iter().try_for_each(|path| drop_from_page_cache(&File::open(path)?))?;
    for kind in ["raftlog", "rewrite"] {
        let mut files = paths.iter().filter(|path| path.extension() == Some(kind.as_ref()));
        files.clone().try_for_each(|path| check_alignment(path))?;
        files.next_back().map_or(Ok(()), |last| remove_if_never_begun(folder, last))?;
    }
    Ok(())
}

/// So that the next read comes from the disk. Pages that are still to be written stay.
pub(super) fn drop_from_page_cache(file: &File) -> io::Result<()> {
    Ok(posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
}

/// A header has no checksum, and the library allocates as much as this field says. An allocation
/// that fails cannot be caught, so it would end the process at every start.
fn check_alignment(path: &Path) -> io::Result<()> {
    let header = read_header(path)?;
    let has_field = header.get(VERSION) == Some(&2_u64.to_be_bytes());
    if has_field && header.get(ALIGNMENT).is_some_and(|field| field != [0; 8]) {
        let problem = format!("the header of {} is corrupt", path.display());
        return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
    }
    Ok(())
}

/// On a full disk the library can make the next file, fail to write its header, and go on in the
/// old one. After a kill that one ends in zeros, which it forgives only in the last file.
fn remove_if_never_begun(folder: &Path, last: &Path) -> io::Result<()> {
    let header = read_header(last)?;
    if header.len() < HEADER_BYTES || header.iter().all(|&byte| byte == 0) {
        fs::remove_file(last)?;
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

fn read_header(path: &Path) -> io::Result<Vec<u8>> {
    let mut header = Vec::new();
    File::open(path)?.take(HEADER_BYTES as u64).read_to_end(&mut header)?;
    Ok(header)
}

#[cfg(test)]
mod tests {
    use super::super::log::Log;
    use super::*;

    /// A log as a kill leaves it, with zeros after its last batch. Returns its file and bytes.
    fn killed_log(folder: &Path) -> (PathBuf, Vec<u8>) {
        Log::open(folder).unwrap().set_identity(b"first".into()).unwrap();
        let path = folder.join("0000000000000001.raftlog");
        let bytes = [fs::read(&path).unwrap(), vec![0; 4096]].concat();
        fs::write(&path, &bytes).unwrap();
        (path, bytes)
    }

    fn assert_is_kept_and_goes_on(folder: &Path) {
        let log = Log::open(folder).unwrap();
        assert_eq!(log.identity().unwrap(), b"first");
        log.set_identity(b"second".into()).unwrap();
        drop(log);
        assert_eq!(Log::open(folder).unwrap().identity().unwrap(), b"second");
    }

    #[test]
    fn no_flipped_bit_in_a_header_stops_the_process() {
        let folder = tempfile::tempdir().unwrap();
        let (path, sound) = killed_log(folder.path());
        for byte in 0..HEADER_BYTES {
            let mut flipped = sound.clone();
            flipped[byte] ^= 0x10;
            fs::write(&path, flipped).unwrap();
            match Log::open(folder.path()) {
                Ok(log) => assert_eq!(log.identity(), None, "byte {byte} went unnoticed"),
                Err(error) => assert_eq!(error.kind(), io::ErrorKind::InvalidData),
            }
        }
    }

    #[test]
    fn a_file_that_was_never_begun_does_not_condemn_the_log() {
        for zeros in [0, 30, HEADER_BYTES, 2 << 20] {
            let folder = tempfile::tempdir().unwrap();
            killed_log(folder.path());
            fs::write(folder.path().join("0000000000000002.raftlog"), vec![0; zeros]).unwrap();
            assert_is_kept_and_goes_on(folder.path());
        }
    }

    /// The library starts a last file with a broken header again, in its first format.
    #[test]
    fn a_file_of_the_first_version_is_sound() {
        let folder = tempfile::tempdir().unwrap();
        Log::open(folder.path()).unwrap().set_identity(b"first".into()).unwrap();
        fs::write(folder.path().join("0000000000000002.raftlog"), [7; 100]).unwrap();
        assert_is_kept_and_goes_on(folder.path());
    }
}
