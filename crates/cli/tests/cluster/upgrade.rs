//! Clusters that a released program wrote. `crates/cache/tests/released/make.py` describes them.
//!
//! If one of these fails, users' disks would be misread. Mend the code, and never the archives.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal::SIGTERM;
use oncue_cache::ShardMap;
use oncue_rig::Scratch;
use oncue_testing::wait_until;

use crate::support::{Cluster, oncue, printed};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../cache/tests/released");

/// One archive, unpacked.
struct Released {
    folder: Scratch,
    /// In `/dev/shm`, an earlier run's counts of flushes would show these disks to be old copies.
    memory: Scratch,
}

impl Released {
    fn unpack(name: &str) -> Self {
        let (folder, mut tar) = (Scratch::new().unwrap(), Command::new("tar"));
        tar.args(["-xf", &format!("{ARCHIVES}/{name}.tar.xz"), "-C"]).arg(folder.path());
        assert!(tar.status().unwrap().success(), "install tar and xz");
        Self { folder, memory: Scratch::in_memory().unwrap() }
    }

    fn text(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }

    fn memory_flag(&self) -> String {
        format!("--memory-dir={}", self.memory.path().display())
    }

    fn start(&self) -> Cluster {
        Cluster::start(self.folder.path(), &["--servers", "4", &self.memory_flag()])
    }

    /// The data folders and the kept copies, as paths within the cluster's folder.
    fn exported(&self, within: &Path) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.folder.path().join("exports").join(within)).unwrap();
        let paths = entries.map(|entry| within.join(entry.unwrap().file_name()));
        let expand = |path: PathBuf| match path.extension() {
            Some(_) => vec![path.with_extension("")],
            None => self.exported(&path),
        };
        paths.flat_map(expand).collect()
    }

    /// Holds the export of each path that `is_wanted` to what the release printed.
    fn check_exports(&self, is_wanted: impl Fn(&str) -> bool) {
        let map = ShardMap::load(&self.folder.path().join("map.toml")).unwrap();
        let trusted = format!("{:016x}", map.shard_id(&map.caches[0], 0));
        let mut paths = self.exported(Path::new(""));
        paths.sort();
        // The log of s2 still has its flipped bit, so only its copy from the `trust` is whole.
        let sound = paths
            .iter()
            .rfind(|it| it.to_str().unwrap().starts_with(&format!("s2/set-aside/{trusted}")));
        // Later releases said themselves which are whole.
        let whole = fs::read_to_string(self.folder.path().join("whole")).ok();
        assert!(paths.len() >= if whole.is_some() { 6 } else { 10 });
        assert!(whole.is_some() || sound.is_some());
        for path in paths.iter().filter(|path| is_wanted(path.to_str().unwrap())) {
            let scratch = Scratch::new().unwrap();
            let doubtful = scratch.path().join("doubtful");
            let output = oncue(&[
                "shard",
                "export",
                self.folder.path().join(path).to_str().unwrap(),
                &self.memory_flag(),
                &format!("--doubtful={}", doubtful.display()),
            ]);
            let (name, error) = (path.to_str().unwrap(), String::from_utf8_lossy(&output.stderr));
            let is_filling = name == "s3" && !map.caches[0].moves.is_empty();
            let is_whole = !name.starts_with("s2") && !is_filling || Some(path) == sound;
            let is_whole = whole.as_ref().map_or(is_whole, |it| it.lines().any(|it| it == name));
            assert_eq!(output.status.success(), is_whole, "{name}: {error}");
            let (now, then) = (str::from_utf8(&output.stdout), format!("exports/{name}.txt"));
            let (now, then) = (sets(now.unwrap()), sets(&self.text(&then)));
            let doubtful = sets(&fs::read_to_string(doubtful).unwrap_or_default());
            assert!(doubtful.is_empty() || !is_whole, "{name}");
            // A key whose last value is doubtful is printed with one that it had before. That of a
            // refill was stale, and so is in neither file.
            let key = |set: &String| set.split(' ').next().map(String::from);
            let is_explained = |set: &&String| match then.contains(*set) {
                true => doubtful.contains(*set),
                false if set.ends_with("-refilled 0 never r") => !is_whole,
                false => doubtful.iter().any(|it| key(it) == key(set) && then.contains(it)),
            };
            let differences = now.symmetric_difference(&then);
            let differences = Vec::from_iter(differences.filter(|it| !is_explained(it)));
            assert!(differences.is_empty(), "{name}: {:.2000}", format!("{differences:?}"));
        }
    }

    /// Every key has the value, flags, version and marks that the release answered with, at the
    /// first start and at the next. `meanwhile` runs in the first.
    fn check_upgrade(&self, meanwhile: impl FnOnce(&Cluster)) {
        self.check_exports(|_| true);
        let (reads, replies) = (self.text("reads"), self.text("replies"));
        let mut cluster = self.start();
        cluster.connect(0).expect(&reads, &replies);
        let (new_reads, new_replies) = cluster.connect(0).fill(20);
        meanwhile(&cluster);
        cluster.stop(SIGTERM);
        let cluster = self.start();
        cluster.connect(1).expect(&(reads + &new_reads), &(replies + &new_replies));
        for server in ["s0", "s1", "s3"] {
            assert!(!self.folder.path().join(server).join("damaged").exists(), "{server}");
        }
        self.check_exports(|path| path.contains("set-aside"));
    }
}

/// The `set` commands of an export. How long ago the archive was made moves each expiry a little,
/// so only its being in 2096 or later is kept.
fn sets(export: &str) -> BTreeSet<String> {
    let lines = Vec::from_iter(export.lines());
    let set = |&[line, value]: &[&str; 2]| match Vec::from_iter(line.split(' '))[..] {
        ["set", key, flags, "0", _] => Some(format!("{key} {flags} never {value}")),
        ["set", key, flags, expiry, _] if expiry.parse::<u64>().unwrap() > 3_999_999_000 => {
            Some(format!("{key} {flags} far {value}"))
        }
        // A binary key, which the release left out, or a value that had seconds to live.
        _ => None,
    };
    lines.as_chunks().0.iter().filter_map(set).collect()
}

#[test]
fn a_cluster_of_format_11_that_was_stopped_opens_whole() {
    Released::unpack("format-11/stopped").check_upgrade(|_| {});
}

#[test]
fn a_cluster_of_format_11_that_was_killed_opens_whole() {
    Released::unpack("format-11/killed").check_upgrade(|_| {});
}

#[test]
fn a_cluster_of_format_11_finishes_its_move() {
    check_move(&Released::unpack("format-11/moving"));
}

#[test]
fn a_cluster_of_format_12_that_was_stopped_opens_whole() {
    Released::unpack("format-12/stopped").check_upgrade(|_| {});
}

#[test]
fn a_cluster_of_format_12_that_was_killed_finishes_its_move() {
    check_move(&Released::unpack("format-12/moving"));
}

/// `0d5881fc` wrote it, whose promises and records have more fields than those of the others.
#[test]
fn a_cluster_of_format_12_that_was_killed_opens_whole_and_stays_in_that_format() {
    let released = Released::unpack("format-12/killed");
    released.check_upgrade(|_| {});
    assert_eq!(ShardMap::load(&released.folder.path().join("map.toml")).unwrap().format(), 12);
    for server in ["s0", "s1", "s2", "s3"] {
        assert_eq!(fs::read(released.folder.path().join(server).join("owner")).unwrap()[0], 12);
    }
}

#[test]
fn a_backup_of_the_release_with_format_12_is_restored_whole() {
    let (released, folder) = (Released::unpack("format-12/stopped"), Scratch::new().unwrap());
    let mut cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "3"]);
    let backup = released.folder.path().join("backup");
    printed(oncue(&["restore", backup.to_str().unwrap(), "--map", &cluster.map]));
    cluster.connect(0).expect("mg AAEgAg== b f v\r\n", "VA 6 f3\r\nbinary\r\n");
    cluster.stop(SIGTERM);
    let now = printed(oncue(&["shard", "export", folder.path().join("s0").to_str().unwrap()]));
    let then = ["s0", "s1", "s3"].map(|it| released.text(&format!("exports/{it}.txt"))).concat();
    assert!(sets(&now).len() > 100);
    assert_eq!(sets(&now), sets(&then));
}

fn check_move(released: &Released) {
    assert!(released.text("map.toml").contains("[caches.moves.0]"));
    released.check_upgrade(|cluster| {
        let map = || ShardMap::load(Path::new(&cluster.map)).unwrap();
        wait_until("the shard has moved", || map().caches[0].shards[0][..] == [3, 1, 2]);
    });
}

#[test]
fn a_cluster_of_format_11_carries_out_its_delayed_flush() {
    let released = Released::unpack("format-11/flushing");
    let (cluster, reads) = (released.start(), released.text("reads"));
    wait_until("every key is gone", || {
        cluster.connect(0).until_no_op(&reads).iter().all(|line| line.starts_with("EN "))
    });
    let (request, reply) = cluster.connect(0).fill(20);
    cluster.connect(0).expect(&request, &reply);
}
