//! Random bytes never pass a checksum. So these write a sound file, harm it as the input says, and
//! check that what is read back is either what was written or is known not to be.

pub(crate) mod export;
pub(crate) mod folder;
pub(crate) mod log;
pub(crate) mod snapshot;

use std::path::Path;
use std::{fs, io};

use arbitrary::Arbitrary;
use tempfile::TempDir;

/// Places and lengths wrap round the file's size.
#[derive(Arbitrary, Debug)]
enum Harm {
    Flip {
        at: u16,
        bits: u8,
    },
    Zero {
        at: u16,
        length: u16,
    },
    Overwrite {
        at: u16,
        bytes: [u8; 8],
    },
    /// A write that the disk put in the wrong place.
    Copy {
        from: u16,
        to: u16,
        length: u16,
    },
    Truncate {
        at: u16,
    },
    Extend {
        byte: u8,
        length: u8,
    },
}

fn harm_file(path: &Path, harms: &[Harm]) {
    let mut file = fs::read(path).unwrap();
    harm(&mut file, harms);
    fs::write(path, file).unwrap();
}

fn harm(file: &mut Vec<u8>, harms: &[Harm]) {
    for harm in harms {
        let size = file.len();
        let place = |at: u16| usize::from(at) % (size + 1);
        let mut put = |at, bytes: &[u8]| {
            file[place(at)..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
        };
        match *harm {
            Harm::Zero { at, length } => put(at, &vec![0; place(length)]),
            Harm::Overwrite { at, bytes } => put(at, &bytes),
            Harm::Flip { at, bits } => file.get_mut(place(at)).map_or((), |byte| *byte ^= bits),
            Harm::Copy { from, to, length } => {
                let length = place(length).min(size - place(from).max(place(to)));
                file.copy_within(place(from)..place(from) + length, place(to));
            }
            Harm::Truncate { at } => file.truncate(place(at)),
            Harm::Extend { byte, length } => file.resize(size + usize::from(length), byte),
        }
    }
}

/// Any other error would stop a server at every start, instead of having it repaired.
#[track_caller]
fn assert_is_corruption(error: &io::Error) {
    let kinds = [io::ErrorKind::InvalidData, io::ErrorKind::UnexpectedEof];
    assert!(kinds.contains(&error.kind()), "{error:?}");
}

/// In memory if possible, since flushes would take all the time.
pub(crate) fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}
