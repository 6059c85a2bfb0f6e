//! Backups and lists of keys that go through pipes.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};

use oncue_testing::{Need, require};

use crate::support::{Cluster, ONCUE, expect_refusal, printed};

/// The script has the program as `$0` and the map as `$1`.
fn shell(cluster: &Cluster, folder: &Path, script: &str) -> Output {
    let mut bash = Command::new("bash");
    bash.args(["-o", "pipefail", "-c", script, ONCUE, &cluster.map]);
    bash.current_dir(folder).env("TMPDIR", folder).output().unwrap()
}

#[test]
fn a_piped_backup_restores_every_key_and_one_that_is_cut_short_changes_none() {
    let (home, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let cluster = Cluster::start(home.path(), &["--shards", "3"]);
    let (run, mut client) = (|it: &str| shell(&cluster, folder.path(), it), cluster.connect(0));
    client.fill(20_000);
    client.expect("ms YQpiJSD/ 1 b\r\nv\r\n", "HD\r\n");
    printed(cluster.run("cache add copy --shards 2"));
    printed(cluster.run("set old value --cache copy --timeout-ms 5000"));
    let (backup, restore) =
        ("$0 backup - --cache default --map $1", "--cache default --into copy --replace --map $1");

    expect_refusal(run(&format!("{backup} | $0 restore - {restore}")), "add --keep-in");
    let cut = format!("{backup} | head -c -1 | $0 restore - {restore} --keep-in .");
    expect_refusal(run(&cut), "cut short");
    expect_refusal(run(&format!("{backup} > /dev/full")), "no whole backup");
    assert_eq!(printed(cluster.run("cache keys copy")), "old\n");

    let wanted = (0..20_000).map(|key| format!("k{key}")).chain(["a%0Ab%25%20%FF".into()]);
    let wanted = Vec::from_iter(BTreeSet::from_iter(wanted));
    for script in [format!("{backup} | $0 restore -"), format!("$0 restore <({backup})")] {
        let said = printed(run(&format!("{script} {restore} --keep-in .")));
        assert!(said.starts_with("restored 20001 keys"), "{said}");
        let listed = printed(cluster.run("cache keys copy"));
        let mut listed = Vec::from_iter(listed.lines());
        listed.sort_unstable();
        assert!(listed == wanted);
    }
    assert_eq!(printed(cluster.run("get k7 --cache copy --timeout-ms 5000")), "00007");
    assert_eq!(printed(run("$0 cache keys --map $1 | head -n 1")).lines().count(), 1);
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}

#[test]
fn a_backup_to_a_folder_that_cannot_be_flushed_fails_and_leaves_no_file() {
    if !require(Need::OtherUsers) {
        return;
    }
    let (home, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let cluster = Cluster::start(home.path(), &["--servers", "1", "--shards", "1"]);
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o300)).unwrap();
    let script = "setpriv --bounding-set=-all --inh-caps=-all $0 backup file --map $1";
    expect_refusal(shell(&cluster, folder.path(), script), "no backup was written");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}
