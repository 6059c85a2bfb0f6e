//! What has been flushed of a real folder, and so what a power cut may leave of it.
//!
//! A flush of a file saves its bytes, and one of a folder its names. Any other sector, length or
//! name may be old or new afterwards, each by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rand::prelude::*;

use crate::server::disk::filler::SECTOR_BYTES;

/// The chances that what was not flushed has reached the disk.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cut {
    pub(super) names: f64,
    pub(super) sectors: f64,
}

/// Each with its inode.
type Names = BTreeMap<OsString, u64>;
/// The bytes of each file, and `None` for each folder.
pub(super) type Image = BTreeMap<PathBuf, Option<Vec<u8>>>;

struct Node {
    /// It keeps the inode from being used again.
    file: File,
    flushed_names: Names,
    flushed_bytes: Vec<u8>,
}

pub(super) struct Platter {
    root: u64,
    nodes: BTreeMap<u64, Node>,
}

impl Platter {
    /// Takes all that the folder has now as flushed.
    pub(super) fn of(folder: &Path) -> Self {
        let mut platter = Self { root: folder.metadata().unwrap().ino(), nodes: BTreeMap::new() };
        let mut paths = vec![folder.to_owned()];
        while let Some(path) = paths.pop() {
            platter.flush(&path);
            paths.extend(path.read_dir().into_iter().flatten().map(|it| it.unwrap().path()));
        }
        platter
    }

    fn inode(&mut self, path: &Path) -> u64 {
        let (file, (flushed_names, flushed_bytes)) =
            (File::open(path).unwrap(), Default::default());
        let inode = file.metadata().unwrap().ino();
        self.nodes.entry(inode).or_insert(Node { file, flushed_names, flushed_bytes });
        inode
    }

    fn names(&mut self, folder: &Path) -> Names {
        let entries = folder.read_dir().unwrap().flatten();
        entries.map(|entry| (entry.file_name(), self.inode(&entry.path()))).collect()
    }

    pub(super) fn flush(&mut self, path: &Path) {
        let inode = self.inode(path);
        match path.is_dir() {
            true => self.nodes.get_mut(&inode).unwrap().flushed_names = self.names(path),
            false => self.nodes.get_mut(&inode).unwrap().flushed_bytes = fs::read(path).unwrap(),
        }
    }

    /// The kernel gives up the pages that it could not write, so no later flush saves them.
    pub(super) fn fail_flush(&mut self, path: &Path) {
        if path.is_file() {
            let inode = self.inode(path);
            let mut bytes = self.nodes[&inode].flushed_bytes.clone();
            bytes.resize(path.metadata().unwrap().len() as usize, 0);
            fs::write(path, bytes).unwrap();
        }
    }

    pub(super) fn after(&mut self, cut: Cut, random: &mut StdRng) -> Image {
        let (mut image, mut open) = (Image::new(), vec![(PathBuf::new(), self.root)]);
        while let Some((name, inode)) = open.pop() {
            let live =
                PathBuf::from(format!("/proc/self/fd/{}", self.nodes[&inode].file.as_raw_fd()));
            if live.is_file() {
                let (old, new) = (&self.nodes[&inode].flushed_bytes, fs::read(live).unwrap());
                image.insert(name, Some(mix(old, &new, || random.random_bool(cut.sectors))));
                continue;
            }
            let (new, old) = (self.names(&live), &self.nodes[&inode].flushed_names);
            for child in BTreeSet::from_iter(new.keys().chain(old.keys())) {
                let names = if random.random_bool(cut.names) { &new } else { old };
                open.extend(names.get(child).map(|&inode| (name.join(child), inode)));
            }
            image.insert(name, None);
        }
        image
    }
}

fn mix(old: &[u8], new: &[u8], mut is_new: impl FnMut() -> bool) -> Vec<u8> {
    let mut bytes = old.to_vec();
    bytes.resize(old.len().max(new.len()), 0);
    for (sector, written) in bytes.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)) {
        if is_new() {
            sector[..written.len()].copy_from_slice(written);
        }
    }
    bytes.truncate(if is_new() { new.len() } else { old.len() });
    bytes
}
