//! Each file call of a start, a snapshot, a purge and a rebuild fails in turn, and at each the
//! process is killed and the power is cut. A sound disk must then open whole, and a bad one must be
//! seen to be bad.

mod life;
mod platter;
mod tracer;
mod trial;
mod verdict;

use self::life::{Life, data_of, start};
use self::trial::Trial;
use self::verdict::Verdict;
use super::super::headers::HEADER_BYTES;
use super::*;

fn log_file(folder: &Path, number: u64) -> PathBuf {
    ledger::path(&folder.join("log"), number, "raftlog")
}

/// Leaves a snapshot up to entry 3, a copy of entry 4, and three entries in each of files 2 to 4.
fn use_folder(folder: &Path, memory: &Path) {
    for number in 1..=4 {
        let life = Life { disk: start(folder, memory).unwrap(), memory: memory.into() };
        (0..3).for_each(|_| life.append());
        match number {
            1 => life.save_snapshot(),
            2 => assert!(life.disk.purge_to(1)),
            3 => {}
            _ => return,
        }
        drop(life);
        // The library would begin the next file like this, but only after 16 MiB.
        let header = &fs::read(log_file(folder, number)).unwrap()[..HEADER_BYTES];
        fs::write(log_file(folder, number + 1), header).unwrap();
    }
}

/// Harms the file that has the entry, and reboots, so that no proof shows the harm.
fn spoil(folder: &Path, memory: &Path, index: u64, harm: fn(&mut Vec<u8>, usize)) {
    use_folder(folder, memory);
    let path = log_file(folder, (index + 1) / 3);
    let mut bytes = fs::read(&path).unwrap();
    let at = find(&bytes, &data_of(index));
    harm(&mut bytes, at);
    fs::write(path, bytes).unwrap();
    let paths = memory.read_dir().unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.is_dir() && it != folder).for_each(|it| fs::remove_dir_all(it).unwrap());
}

fn try_start(prepare: fn(&Path, &Path), expected: Verdict) {
    Trial { prepare, work: None, expected }.run();
}

fn try_work(work: fn(&Life)) {
    Trial { prepare: use_folder, work: Some(work), expected: Verdict::Whole }.run();
}

#[test]
fn no_fault_in_a_first_start_spoils_the_folder() {
    try_start(|folder, _| fs::create_dir(folder).unwrap(), Verdict::Whole);
}

#[test]
fn no_fault_in_a_start_spoils_a_sound_disk() {
    try_start(use_folder, Verdict::Whole);
}

#[test]
fn no_fault_in_a_start_hides_rot_in_the_last_file() {
    try_start(
        |folder, memory| spoil(folder, memory, 12, |it, at| it[at - 30..at].fill(1)),
        Verdict::SeenBad,
    );
}

#[test]
fn no_fault_in_a_start_hides_that_an_earlier_file_is_cut_short() {
    try_start(|folder, memory| spoil(folder, memory, 9, Vec::truncate), Verdict::SeenBad);
}

#[test]
fn no_fault_in_a_snapshot_spoils_a_sound_disk() {
    try_work(Life::save_snapshot);
}

#[test]
fn no_fault_in_a_purge_spoils_a_sound_disk() {
    try_work(|life| {
        life.disk.purge_to(3);
        life.append();
        let _ = life.disk.log.purge_copies();
        // As the housekeeper would, if it had failed.
        life.disk.purge_to(3);
    });
}

#[test]
fn no_fault_in_a_rebuild_spoils_a_sound_disk() {
    try_work(|life| drop(life.disk.rebuild_log()));
}

#[test]
fn no_fault_as_a_log_file_fills_spoils_a_sound_disk() {
    try_work(|life| {
        let mut ballast = save(1, [1], 1);
        ballast.entries[0].data = vec![1; LOG_FILE_BYTES as usize].into();
        life.append_with(None, Some(&ballast));
    });
}
