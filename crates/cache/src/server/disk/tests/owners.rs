//! Folders that no longer say whose they are.

use super::*;

const FIRST_LOG: &str = "log/0000000000000001.raftlog";

#[test]
fn a_used_folder_that_names_no_owner_is_refused_until_an_operator_names_one() {
    let harms: [fn(&Folder); 5] = [
        |folder| folder.harm(1, |log| log[96] ^= 16),
        |folder| folder.harm(1, |log| log.fill(0)),
        |folder| fs::remove_dir_all(folder.path("log")).unwrap(),
        // Only a snapshot is left.
        |folder| _ = [FIRST_LOG, "stamp"].map(|it| fs::remove_file(folder.path(it)).unwrap()),
        // The name was in a file of copies, and the rest of the log is sound.
        |folder| {
            let disk = folder.open();
            purge_all(&disk);
            write(&disk, 2, b"later");
            drop(disk);
            fs::remove_file(folder.path("log/0000000000000001.rewrite")).unwrap();
        },
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let folder = Folder::new();
        let (disk, snapshot) = (folder.open(), Snapshot::first(Table::new(0), Epoch::FIRST));
        disk.log.set_identity(identity_of("s0")).unwrap();
        write(&disk, 1, b"saved");
        disk.stamp().unwrap();
        snapshots::write(&disk.snapshot_path(SHARD), SHARD, snapshot, || false).unwrap();
        drop(disk);
        harm(&folder);
        fs::remove_file(folder.path("owner")).unwrap();
        for name in ["s9\n", "\u{feff}s0\r\n"] {
            let contents =
                || [FIRST_LOG, "stamp", "owner"].map(|it| fs::read(folder.path(it)).ok());
            let (before, error) = (contents(), folder.try_open().err());
            assert!(error.is_some_and(|it| it.to_string().contains("by which server")), "{number}");
            assert!(contents() == before && !folder.path("damaged").exists());
            fs::write(folder.path("owner"), name).unwrap();
        }
        drop(folder.open());
        assert!(owner::read(folder.0.path()).is_some());
    }
}

#[test]
fn a_first_start_that_a_power_cut_tore_does_not_lock_its_server_out() {
    let folder = Folder::new();
    drop(folder.open());
    fs::write(folder.path("stamp"), "").unwrap();
    folder.harm(1, |log| log.truncate(100));
    folder.try_open().unwrap();
}

#[test]
fn an_imported_folder_has_an_owner_and_opens_without_one_as_format_11_left_it() {
    let folder = Folder::new();
    import(&map(), &[folder.path("")], |_, _, _| Ok(())).unwrap();
    let error = owner::check(&ServerConfig::new(map(), "s9", folder.path(""))).unwrap_err();
    assert!(error.to_string().contains("belongs to the server s0"), "{error}");
    fs::remove_file(folder.path("owner")).unwrap();
    // The second start follows one that ended before its log had a name.
    assert!(!folder.open().log_was_damaged);
    assert!(!folder.open().log_was_damaged);
}

#[test]
fn the_scrub_restores_a_lost_record_of_the_owner() {
    let folder = Folder::new();
    let (disk, before) = (folder.open(), fs::read(folder.path("owner")).unwrap());
    fs::remove_file(folder.path("owner")).unwrap();
    disk.scrub_stamp().unwrap();
    assert_eq!(fs::read(folder.path("owner")).unwrap(), before);
}
