//! Disks that fill up, lose power or rot.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, symlink};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::{Path, PathBuf};
use std::process::Command;

use oncue_rig::{Launch, Process};
use oncue_testing::wait_until;
use rand::Rng;
use rand::seq::IndexedRandom;

/// A file system of a node's own, which needs root.
///
/// It is mounted in the namespace of a process that does nothing else, and reached through a link.
/// So it goes away with the test, however that ends.
pub struct Volume {
    link: PathBuf,
    holder: Process,
}

impl Volume {
    /// One in memory, of this size, at `link`.
    pub fn small(link: PathBuf, megabytes: u64) -> Self {
        Self::mount(link, &["-t", "tmpfs", "-o", &format!("size={megabytes}m,mode=700"), "tmpfs"])
    }

    /// One on a block device, whose power can be cut, at `link`.
    pub fn on_device(link: PathBuf) -> Self {
        let image = link.with_extension("image");
        File::create(&image).and_then(|image| image.set_len(2 << 30)).unwrap();
        run(Command::new("mkfs.ext4").arg("-q").arg(&image));
        Self::mount_image(link)
    }

    fn mount_image(link: PathBuf) -> Self {
        let image = link.with_extension("image");
        // No commits on a timer, so that nothing reaches the device unless it is flushed.
        Self::mount(link, &["-o", "loop,commit=3600", image.to_str().unwrap()])
    }

    fn mount(link: PathBuf, source: &[&str]) -> Self {
        let point = link.with_extension("mount");
        fs::create_dir_all(&point).unwrap();
        let script = r#"mount "$@" "$0" && mkdir -p "$0/mounted" && exec sleep infinity"#;
        let launch = Launch::new("unshare").args(["--mount", "sh", "-c", script]);
        let mut holder = launch.args([&point]).args(source).spawn().unwrap();
        let _ = fs::remove_file(&link);
        symlink(format!("/proc/{}/root{}", holder.pid(), point.display()), &link).unwrap();
        wait_until("the volume is mounted", || {
            assert_eq!(holder.exit_status(), None, "cannot mount {source:?}");
            link.join("mounted").exists()
        });
        Self { link, holder }
    }

    /// Takes all the free space.
    pub fn fill(&self) {
        let mut filler = File::create(self.link.join("filler")).unwrap();
        while filler.write_all(&[1; 1 << 16]).is_ok() {}
    }

    /// Gives back what [`Volume::fill`] took.
    pub fn free(&self) {
        fs::remove_file(self.link.join("filler")).unwrap();
    }

    /// Makes every write to one that is on a device hang, while `work` runs.
    pub fn frozen_during(&self, work: impl FnOnce()) {
        run(Command::new("fsfreeze").arg("--freeze").arg(&self.link));
        // A process that hangs there cannot even be killed.
        let result = catch_unwind(AssertUnwindSafe(work));
        run(Command::new("fsfreeze").arg("--unfreeze").arg(&self.link));
        result.unwrap_or_else(|panic| resume_unwind(panic));
    }

    /// Flips a bit in the first block of a file, on the device alone. The page cache keeps its good
    /// copy. Returns false if the file has gone.
    pub fn rot_beneath_cache(&self, file: &Path) -> bool {
        // Held open so that its block goes to no other file meanwhile.
        let Ok(held) = File::open(file) else { return false };
        held.sync_all().unwrap();
        let extents = Command::new("filefrag").args(["-e", "-b1024"]).arg(file).output().unwrap();
        let extents = String::from_utf8(extents.stdout).unwrap();
        let first = extents.lines().find(|line| line.trim_start().starts_with("0:"));
        let block =
            first.and_then(|line| line.split([':', '.']).nth(4)?.trim().parse::<u64>().ok());
        let Some(at) = block.map(|block| block * 1024 + 100) else { return false };
        let image = File::options().read(true).write(true).open(self.link.with_extension("image"));
        let (image, mut byte) = (image.unwrap(), [0]);
        image.read_exact_at(&mut byte, at).unwrap();
        image.write_all_at(&[byte[0] ^ 4], at).unwrap();
        true
    }

    /// Makes every read and write of its device fail. Writes still reach the page cache, so it is
    /// the next flush that fails.
    pub fn fail(&self) {
        let script = r#"truncate -s 0 "$0" && losetup -c "$(losetup -nO NAME -j "$0")""#;
        run(Command::new("sh").args(["-c", script]).arg(self.link.with_extension("image")));
    }

    /// Loses whatever has not reached the device. Its node must be dead. Returns whether a file
    /// that was written just before, and not flushed, was indeed lost.
    pub fn cut_power(&mut self) -> bool {
        let (image, copy) = (self.link.with_extension("image"), self.link.with_extension("copy"));
        let canary = self.link.join("canary");
        fs::write(&canary, self.holder.pid().to_string()).unwrap();
        let unflushed = fs::read(&canary).ok();
        run(Command::new("cp").arg(&image).arg(&copy));
        self.holder.kill();
        fs::rename(copy, image).unwrap();
        *self = Self::mount_image(self.link.clone());
        fs::read(&canary).ok() != unflushed
    }
}

fn run(command: &mut Command) {
    assert!(command.status().is_ok_and(|status| status.success()), "{command:?} failed");
}

/// A way for a data folder to go bad.
#[derive(Clone, Copy, Debug)]
pub enum Rot {
    /// One bit of each file is flipped.
    FlippedBits,
    /// The start of each file is overwritten.
    BadHeaders,
    /// One file loses its end.
    Truncated,
    /// One file is gone.
    MissingFile,
}

impl Rot {
    /// Every way.
    pub const ALL: [Self; 4] =
        [Self::FlippedBits, Self::BadHeaders, Self::Truncated, Self::MissingFile];

    /// Harms the files in `folder` that a node reads, apart from `owner`. Without that, a node with
    /// a damaged log cannot tell that the folder is its own, and waits for an operator.
    pub fn strike(self, folder: &Path, random: &mut impl Rng) {
        let mut files = files_in(folder);
        files.retain(|path| !path.ends_with("owner"));
        let one = [files.choose(random).expect("the node has written something").clone()];
        let victims =
            if matches!(self, Self::FlippedBits | Self::BadHeaders) { &files[..] } else { &one };
        victims.iter().for_each(|path| self.harm(path, random));
    }

    /// Harms one file.
    pub fn harm(self, path: &Path, random: &mut impl Rng) {
        let file = File::options().read(true).write(true).open(path).unwrap();
        let (at, mut byte) = (random.random_range(0..file.metadata().unwrap().len()), [0]);
        file.read_exact_at(&mut byte, at).unwrap();
        match self {
            Self::FlippedBits => file.write_all_at(&[byte[0] ^ 4], at),
            Self::BadHeaders => file.write_all_at(&random.random::<[u8; 32]>(), 0),
            Self::Truncated => file.set_len(at),
            Self::MissingFile => fs::remove_file(path),
        }
        .unwrap();
        println!("{self:?}: {} at {at}", path.display());
    }
}

/// The files that hold something, in a fixed order, except those that were set aside.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for path in fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()) {
        if path.is_dir() && !path.ends_with("damaged") && !path.ends_with("set-aside") {
            files.extend(files_in(&path));
        } else if path.metadata().is_ok_and(|file| file.is_file() && file.len() > 0) {
            files.push(path);
        }
    }
    files.sort();
    files
}
