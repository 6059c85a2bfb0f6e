//! What a start makes of a log whose stamp is open, so that only its filler speaks for its end.

use std::ops::Range;

use super::super::filler::{MARK_BYTES, SECTOR_BYTES};
use super::super::rescue::Findings;
use super::*;

const LOG: &str = "log/0000000000000001.raftlog";
/// The files are cut to this, which leaves filler enough.
const IMAGE_BYTES: usize = 8192;

/// All that the log's thread does for one batch.
fn save_and_report(disk: &Disk, index: u64, data: &[u8]) {
    write(disk, index, data);
    disk.secure_end().unwrap();
    disk.fill_ahead();
}

fn stamped(folder: &Folder) -> Stamped {
    stamp::read(folder.0.path()).unwrap().unwrap()
}

/// The disk before and after the flush of a last batch, whose stamp lacks that and the one before.
struct Images {
    folder: Folder,
    stamp: Vec<u8>,
    before: Vec<u8>,
    after: Vec<u8>,
    batch: Range<usize>,
    flushes: u64,
}

impl Images {
    fn new(shift: usize, value: &[u8]) -> Self {
        let folder = Folder(tempfile::tempdir_in("/dev/shm").unwrap());
        let disk = folder.open();
        let image = || fs::read(folder.path(LOG)).unwrap()[..IMAGE_BYTES].to_vec();
        save_and_report(&disk, 1, b"first");
        assert!(stamped(&folder).is_open);
        let stamp = fs::read(folder.path("stamp")).unwrap();
        save_and_report(&disk, 2, &[&b"earlier"[..], &vec![0; shift]].concat());
        let before = image();
        save_and_report(&disk, 3, value);
        let (after, flushes) = (image(), disk.log.flushes());
        let batch = batches::sound_bytes(&before, 1)..batches::sound_bytes(&after, 1);
        drop(disk);
        Self { folder, stamp, before, after, batch, flushes }
    }

    fn put(&self, log: &[u8]) {
        let _ = fs::remove_dir_all(self.folder.path("damaged"));
        fs::write(self.folder.path("stamp"), &self.stamp).unwrap();
        fs::write(self.folder.path(LOG), log).unwrap();
    }

    /// The last flush that may have been reported, by what the files show.
    fn reported(&self, log: &[u8]) -> u64 {
        fs::write(self.folder.path(LOG), log).unwrap();
        let stamp = Stamped { flushes: self.flushes - 2, is_open: true };
        Findings::of(&self.folder.path("log"), Some(stamp)).unwrap().stamped.unwrap()
    }

    fn is_whole(&self, log: &[u8]) -> bool {
        log.get(self.batch.clone()) == self.after.get(self.batch.clone())
    }

    /// Each choice of the sectors that the write changed.
    fn tears(&self) -> impl Iterator<Item = Vec<u8>> {
        let end = self.batch.end + MARK_BYTES;
        let sectors = self.batch.start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
        (0..1 << sectors.len()).map(move |landed| {
            let mut log = self.before.clone();
            for (_, it) in sectors.clone().enumerate().filter(|(bit, _)| landed >> bit & 1 == 1) {
                let sector = it * SECTOR_BYTES..(it + 1) * SECTOR_BYTES;
                log[sector.clone()].copy_from_slice(&self.after[sector]);
            }
            log
        })
    }

    fn harms(&self, places: impl Iterator<Item = usize>) -> impl Iterator<Item = Vec<u8>> {
        let harms = places.flat_map(|at| (0..15).map(move |kind| (at, kind)));
        let harmed = harms.map(|(at, kind)| {
            let (mut log, sector) = (self.after.clone(), at / SECTOR_BYTES * SECTOR_BYTES);
            match kind {
                0..8 => log[at] ^= 1 << kind,
                8 => log.truncate(at),
                9 => log[at..].fill(0),
                10 => log[at..self.batch.end].fill(0),
                11 => log[sector..][..SECTOR_BYTES].fill(0),
                12 => rand::fill(&mut log[sector..][..SECTOR_BYTES]),
                // A write of filler that has strayed.
                13 => log.copy_within(IMAGE_BYTES - SECTOR_BYTES.., sector),
                // Its length has grown as well.
                _ => [at, self.batch.start + 5].into_iter().for_each(|at| log[at] ^= 8),
            }
            log
        });
        harmed.filter(|log| !self.is_whole(log))
    }
}

/// Between them, the batches begin and end at every place in a sector.
fn all_images() -> impl Iterator<Item = Images> {
    (200..200 + SECTOR_BYTES)
        .flat_map(|shift| [30, 1200].map(|value_bytes| Images::new(shift, &vec![0; value_bytes])))
}

#[test]
fn no_tear_of_a_batch_on_filler_is_damage() {
    for (number, images) in all_images().enumerate() {
        for log in images.tears() {
            assert_eq!(images.reported(&log), images.flushes - u64::from(!images.is_whole(&log)));
            if number % 37 == 0 {
                images.put(&log);
                // The second start finds no filler, as after a crash in the first.
                for _ in 0..2 {
                    assert!(!images.folder.open().log_was_damaged);
                }
                assert!(!images.folder.path("damaged").exists());
            }
        }
    }
}

#[test]
fn no_harm_to_a_flushed_batch_on_filler_passes_for_a_tear() {
    let mut count = 0;
    for (number, images) in all_images().enumerate() {
        let Range { start, end } = images.batch;
        let is_tried = |at: &usize| *at < start + 8 || *at >= end - 2 || number % 101 == 0;
        for log in images.harms((start..end).filter(is_tried)) {
            assert_eq!(images.reported(&log), stamp::BEYOND_ALL, "{:?}", images.batch);
            count += 1;
            if count % 1009 == 0 {
                images.put(&log);
                let export = Export::read(images.folder.0.path(), None);
                assert!(export.is_err() || !export.unwrap().gaps.is_empty());
                assert!(images.folder.open().log_was_damaged);
            }
        }
    }
}

#[test]
fn a_value_that_is_a_copy_of_the_log_or_its_filler_hides_no_damage_and_makes_none() {
    let folder = Folder::new();
    let disk = folder.open();
    save_and_report(&disk, 1, b"first");
    let [stamp, before] = ["stamp", LOG].map(|name| fs::read(folder.path(name)).unwrap());
    save_and_report(&disk, 2, &[b"value", &before[..4096]].concat());
    let after = fs::read(folder.path(LOG)).unwrap();
    drop(disk);
    let at = find(&after, b"value");
    let (mut torn, mut rotten) = (after.clone(), after);
    torn[4096..4608].copy_from_slice(&before[4096..4608]);
    rotten[at] ^= 1;
    for (log, is_damage) in [(torn, false), (rotten, true)] {
        fs::write(folder.path("stamp"), &stamp).unwrap();
        fs::write(folder.path(LOG), log).unwrap();
        assert_eq!(folder.open().log_was_damaged, is_damage);
    }
}

/// The library reads on past rotten entries, so its count is beyond the first damage.
#[test]
fn rot_in_an_earlier_entry_neither_hides_a_lost_end_nor_passes_for_one() {
    let images = Images::new(100, b"middle");
    let mut log = images.after.clone();
    log[find(&images.after, b"first")] ^= 1;
    assert_eq!(images.reported(&log), images.flushes);
    images.put(&log[..images.batch.start]);
    assert!(images.folder.open().log_was_damaged);
}

#[test]
fn a_crash_in_the_start_after_a_loss_does_not_hide_it() {
    let images = Images::new(100, b"lost");
    images.put(&images.after[..images.batch.start]);
    drop(images.folder.open());
    images.put(&images.after[..images.batch.start]);
    // The log cannot be opened, so the start ends just after it has closed the stamp.
    let lock = images.folder.path("log/LOCK");
    fs::remove_file(&lock).and_then(|()| fs::create_dir(&lock)).unwrap();
    assert!(images.folder.try_open().is_err() && !stamped(&images.folder).is_open);
    fs::remove_dir(lock).unwrap();
    assert!(images.folder.open().log_was_damaged);
}

#[test]
fn a_flush_that_the_disk_undoes_is_noticed_as_soon_as_it_is_reported() {
    let folder = Folder::new();
    let disk = folder.open();
    save_and_report(&disk, 1, b"first");
    let before = fs::read(folder.path(LOG)).unwrap();
    save_and_report(&disk, 2, b"undone");
    let stamp = fs::read(folder.path("stamp")).unwrap();
    assert_eq!(stamped(&folder), Stamped { flushes: disk.log.flushes(), is_open: true });
    drop(disk);
    fs::write(folder.path("stamp"), stamp).unwrap();
    fs::write(folder.path(LOG), before).unwrap();
    assert!(folder.open().log_was_damaged);
}

/// Batches of all sizes cross the ends of the filler and of files, and the log is rebuilt.
#[test]
fn after_every_report_a_kill_is_no_damage_and_the_loss_of_the_last_batch_is() {
    let folder = Folder(tempfile::tempdir_in("/dev/shm").unwrap());
    let (disk, mut open_stamps) = (folder.open(), 0);
    let sizes = [10, 10, 100_000, 10, 250_000, 250_000, 10, 10, 1 << 20, 10, 10, 10, 4 << 20];
    for (index, bytes) in (1..=80).zip(sizes.into_iter().cycle()) {
        save_and_report(&disk, index, &vec![7; bytes]);
        match index % 31 {
            0 => disk.rebuild_log().unwrap(),
            10 => assert!(!disk.scrub_stamp().unwrap() && !disk.scrub_log(&|_| Ok(())).unwrap()),
            _ => {}
        }
        let (stamp, flushes) = (stamped(&folder), disk.log.flushes());
        let findings = Findings::of(&folder.path("log"), Some(stamp)).unwrap();
        assert!(!findings.is_damaged() && findings.stamped == Some(flushes), "{index}");
        open_stamps += usize::from(stamp.is_open);

        let path = folder::files(&folder.path("log"), "raftlog").unwrap().pop().unwrap();
        let copy = Folder(tempfile::tempdir_in("/dev/shm").unwrap());
        let (bytes, mut last_bytes) = (fs::read(&path).unwrap(), 0);
        let end = batches::walk(&bytes, batches::file_number(&path), |it| last_bytes = it.len());
        fs::write(copy.0.path().join(path.file_name().unwrap()), &bytes[..end - last_bytes])
            .unwrap();
        assert!(Findings::of(copy.0.path(), Some(stamp)).unwrap().stamped >= Some(flushes));
    }
    assert!(open_stamps > 30, "{open_stamps}");
}

#[test]
fn no_flush_is_reported_before_the_stamp_has_it() {
    let folder = Folder(tempfile::tempdir_in("/dev/shm").unwrap());
    let disk = folder.open();
    for index in 1..=5_000 {
        save_and_report(&disk, index, &[7; 1000]);
        assert_eq!(stamped(&folder).flushes, disk.log.flushes());
    }
}
