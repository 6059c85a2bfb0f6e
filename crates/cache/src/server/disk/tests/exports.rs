//! An export and a start judge a folder alike.

use super::*;

#[test]
fn an_export_fails_for_just_those_ends_of_a_log_that_a_start_calls_damaged() {
    // Each is given where the last batch starts.
    let ends: [fn(&mut Vec<u8>, usize); 4] =
        [|_, _| {}, Vec::truncate, |log, at| log.truncate(at + 20), |log, at| log[at..].fill(0)];
    let stamps = ["current", "earlier", "empty", "missing"];
    let cases = (0..ends.len()).flat_map(|end| stamps.map(|stamp| (end, stamp)));
    for ((end, stamp), has_rebooted) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let (folder, mut memory) = (Folder::new(), tempfile::tempdir_in("/dev/shm").unwrap());
        let open = |memory: &TempDir| {
            let config = ServerConfig::new(map(), "s0", folder.0.path());
            Disk::open(&ServerConfig { memory_dir: memory.path().into(), ..config }).unwrap()
        };
        let (disk, path, mut at) = (open(&memory), folder.path("stamp"), 0);
        write(&disk, 1, b"");
        disk.stamp().unwrap();
        let earlier = fs::read(&path).unwrap();
        folder.harm(1, |log| at = batches::sound_bytes(log, 1));
        write(&disk, 2, b"");
        disk.stamp().unwrap();
        drop(disk);

        folder.harm(1, |log| ends[end](log, at));
        match stamp {
            "earlier" => fs::write(path, earlier).unwrap(),
            "empty" => fs::write(path, "").unwrap(),
            "missing" => fs::remove_file(path).unwrap(),
            _ => {}
        }
        if has_rebooted {
            memory = tempfile::tempdir_in("/dev/shm").unwrap();
        }
        // With the earlier stamp, it is what a power cut leaves of a write that nobody was told of.
        let is_whole = end == 0 && matches!(stamp, "current" | "earlier")
            || stamp == "earlier" && has_rebooted;
        let export = Export::read_with_memory_dir(folder.0.path(), None, memory.path()).unwrap();
        let verdicts = (export.gaps.is_empty(), !open(&memory).log_was_damaged);
        assert_eq!(
            verdicts,
            (is_whole, is_whole),
            "{end} {stamp} {has_rebooted} {:?}",
            export.gaps
        );
    }
}
