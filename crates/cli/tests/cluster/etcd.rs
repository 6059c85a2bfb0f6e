//! The way to etcd: TLS, logins, refusals and silence.

use std::fs;
use std::net::TcpListener;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal::SIGTERM;
use oncue::Secret;
use oncue_cache::{CacheEntry, ShardMap};
use oncue_fleet::{Error, MapSource};
use oncue_rig::Process;
use oncue_testing::{Need, require, wait_until};

use crate::secure_etcd::{BY_CERTIFICATE, BY_PASSWORD, PASSWORD, SecureEtcd, write_secret};
use crate::support::{Cluster, is_frozen, oncue, printed};

fn open(etcd: &SecureEtcd, flags: &str) -> MapSource {
    printed(etcd.use_etcd(&format!("{} {flags}", etcd.url)));
    MapSource::open(&etcd.path("map.toml"), None).unwrap()
}

pub(crate) fn set_repair(source: &MapSource, seconds: u32) -> Result<(), Error> {
    let change = |map: &mut ShardMap| {
        map.repair_after_seconds = Some(seconds);
        Ok(())
    };
    source.edit(change).map(drop)
}

#[test]
fn servers_follow_the_map_through_tls_and_a_login_and_no_secret_is_stored() {
    let Some(etcd) = SecureEtcd::start() else { return };
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(folder.path(), &[]);
    cluster.stop(SIGTERM);
    let copy = folder.path().join("copy.toml").display().to_string();
    fs::copy(&cluster.map, &copy).unwrap();
    printed(
        etcd.oncue(&format!("cluster use-etcd {} {BY_PASSWORD} --map {}", etcd.url, cluster.map)),
    );
    let _servers = Vec::from_iter(cluster.nodes.servers.iter().map(|it| cluster.reboot(it)));
    let status = format!("cluster status --map {}", cluster.map);
    wait_until("the shards are whole", || etcd.oncue(&status).status.success());

    // The change is made through another copy, so only etcd can bring it to the servers.
    fs::copy(&cluster.map, etcd.path("map.toml")).unwrap();
    printed(etcd.oncue("cluster repair --after-seconds 777 --map map.toml"));
    for server in &cluster.nodes.servers {
        let last = || ShardMap::load(&server.data_dir.join("last.toml"));
        wait_until("it has the change", || {
            last().is_ok_and(|it| it.repair_after_seconds == Some(777))
        });
    }
    let stored = printed(etcd.administer("get /oncue/map"));
    assert!(stored.contains("777") && !stored.contains("etcd") && !stored.contains("password"));
    assert!(!fs::read_to_string(&cluster.map).unwrap().contains(PASSWORD));
    // Another machine's copy from before can still be pointed there.
    printed(etcd.oncue(&format!("cluster use-etcd {} {BY_PASSWORD} --map {copy}", etcd.url)));
}

#[test]
fn each_refusal_by_etcd_says_what_to_do_and_leaves_the_file_alone() {
    let Some(etcd) = SecureEtcd::start() else { return };
    write_secret(&etcd.path("wrong"), "wrong");
    let before = fs::read(etcd.path("map.toml")).unwrap();
    let good = format!("{} {BY_PASSWORD}", etcd.url);
    let refusals = [
        (good.replace("file password", "file wrong"), "check `user` and `password_file`"),
        (good.replace("file password", "file absent"), "put the file there"),
        (good.replace("file password", "file ca.pem"), "chmod 600"),
        (good.replace("nobody.key", "root.key"), "`private_key_file`"),
        (good.replace("ca.pem", "other-ca.pem"), "check that `ca_file` signed"),
        (good.replace("127.0.0.1", "localhost"), "a name or address that its certificate has"),
        (good.replace("nobody", "stranger"), "`certificate_file`"),
        (format!("{good} --key /other"), "etcdctl role"),
        (format!("{} {}", etcd.url, BY_CERTIFICATE.replace("oncue", "nobody")), "etcdctl role"),
        (format!("{} --ca-file ca.pem", etcd.url), "`certificate_file`"),
        (etcd.url.replace("https", "http"), "`endpoints`"),
    ];
    for (flags, advice) in refusals {
        let output = etcd.use_etcd(&flags);
        let complaint = String::from_utf8_lossy(&output.stderr);
        println!("{complaint}");
        assert!(!output.status.success() && complaint.contains(advice), "{flags}: {complaint}");
    }
    printed(etcd.administer("auth disable"));
    assert!(String::from_utf8_lossy(&etcd.use_etcd(&good).stderr).contains("etcdctl auth enable"));
    assert_eq!(fs::read(etcd.path("map.toml")).unwrap(), before);
}

#[test]
fn an_expired_token_and_a_changed_password_fail_no_call() {
    let Some(etcd) = SecureEtcd::start() else { return };
    let source = open(&etcd, BY_PASSWORD);
    std::thread::sleep(Duration::from_secs(4));
    set_repair(&source, 1).unwrap();
    for order in ["user delete oncue", "user add oncue:new", "user grant-role oncue oncue"] {
        printed(etcd.administer(order));
    }
    write_secret(&etcd.path("password"), "new");
    set_repair(&source, 2).unwrap();
}

#[test]
fn a_follower_outlasts_a_restart_of_etcd_and_the_deletion_of_its_key() {
    let Some(mut etcd) = SecureEtcd::start() else { return };
    let (writer, follower) = (open(&etcd, BY_CERTIFICATE), open(&etcd, BY_PASSWORD));
    let (report, reports) = mpsc::sync_channel(16);
    let take = move |map: &ShardMap| {
        let _ = report.send(map.repair_after_seconds);
        Ok(())
    };
    follower.follow(take).unwrap();
    // Sooner than the watch is renewed.
    let next = || reports.recv_timeout(Duration::from_secs(20)).unwrap().unwrap();
    next();
    printed(etcd.administer("del /oncue/map"));
    wait_until("it sees that the key is gone", || follower.etcd_lag().is_some());
    set_repair(&writer, 1).unwrap();
    assert_eq!(next(), 1);
    etcd.process.restart().unwrap();
    wait_until("etcd is back", || set_repair(&writer, 2).is_ok());
    assert_eq!(next(), 2);
}

/// An etcd without TLS, and its URL.
pub(crate) fn plain_etcd(folder: &std::path::Path) -> (Process, String) {
    let ip = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
    let (launch, url) = oncue_rig::etcd(ip.into(), folder);
    (launch.log_to(folder.with_extension("log")).spawn().unwrap(), url)
}

/// Restores the `snapshot` of a dead etcd, and runs it at its `url` with the same members.
pub(crate) fn restored_etcd(snapshot: &std::path::Path, url: &str) -> Process {
    let ip = url.trim_start_matches("http://").parse::<std::net::SocketAddr>().unwrap().ip();
    let (folder, peer) = (snapshot.with_extension("restored"), format!("http://{ip}:7380"));
    let mut restore = std::process::Command::new("etcdctl");
    restore.args(["snapshot", "restore", "--name=oncue", "--initial-advertise-peer-urls", &peer]);
    restore.arg(format!("--initial-cluster=oncue={peer}")).arg(snapshot);
    printed(restore.arg("--data-dir").arg(&folder).output().unwrap());
    oncue_rig::etcd(ip, &folder).0.spawn().unwrap()
}

/// Each edit is of a copy from before a move, and adds a cache.
#[test]
fn an_edit_of_an_old_copy_is_neither_lost_nor_sets_etcd_back() {
    let Some(etcd) = SecureEtcd::start() else { return };
    let (path, flags) = (etcd.path("map.toml"), format!("{} {BY_PASSWORD}", etcd.url));
    fs::remove_file(&path).unwrap();
    printed(etcd.oncue("config map map.toml s0=10.0.0.1:1 s1=10.0.0.2:1 s2=10.0.0.3:1"));
    let source = open(&etcd, BY_PASSWORD);
    let old = source.latest();
    let record = |map: &mut ShardMap| {
        map.caches[0].rosters.entry(0).or_default().version = 1;
        Ok(())
    };
    source.edit(record).unwrap();
    set_repair(&source, 1).unwrap();
    let latest = source.latest();
    let stored = || printed(etcd.administer("get /oncue/map"));
    let (before, edit) = (stored(), |from: &ShardMap, version| {
        let mut map = ShardMap { version, ..from.clone() };
        map.caches.push(CacheEntry { name: "more".into(), ..old.caches[0].clone() });
        map.save(&path).unwrap();
        map
    });
    for version in [latest.version - 1, latest.version, latest.version + 50] {
        let edited = edit(&old, version);
        let output = etcd.use_etcd(&flags);
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains("last.toml"), "{complaint}");
        assert_eq!(ShardMap::load(&path).unwrap(), edited);
        if version >= latest.version {
            let believer = MapSource::open(&path, None).unwrap();
            assert!(!believer.is_confirmed() && set_repair(&believer, 2).is_err());
        }
        assert_eq!(stored(), before);
    }
    // A copy that is only old is brought up to date, and an edit of the latest is taken.
    old.save(&path).unwrap();
    printed(etcd.use_etcd(&flags));
    assert_eq!(ShardMap::load(&path).unwrap(), *latest);
    edit(&latest, latest.version + 1);
    printed(etcd.use_etcd(&flags));
    assert!(stored().contains("more"));
}

#[test]
fn an_edit_of_a_copy_from_before_an_address_changed_does_not_set_that_back() {
    let Some(etcd) = SecureEtcd::start() else { return };
    let (path, flags) = (etcd.path("map.toml"), format!("{} {BY_PASSWORD}", etcd.url));
    let old = open(&etcd, BY_PASSWORD).latest();
    let put = |from: &ShardMap, version, port| {
        let mut map = ShardMap { version, ..from.clone() };
        map.servers[0].address.set_port(port);
        map.save(&path).unwrap();
        etcd.use_etcd(&flags)
    };
    let old_port = old.servers[0].address.port();
    printed(put(&old, old.version + 1, 7777));
    let latest = ShardMap::load(&path).unwrap();
    let output = put(&old, old.version + 50, old_port);
    assert!(String::from_utf8_lossy(&output.stderr).contains("last.toml"), "{output:?}");
    assert!(printed(etcd.administer("get /oncue/map")).contains(":7777"));
    // In the latest copy, the old address is an edit like any other.
    printed(put(&latest, latest.version + 1, old_port));
    assert!(!printed(etcd.administer("get /oncue/map")).contains(":7777"));
}

#[test]
fn no_change_is_built_on_a_file_while_etcd_has_lost_the_map() {
    let Some(etcd) = SecureEtcd::start() else { return };
    open(&etcd, BY_PASSWORD);
    printed(etcd.administer("del /oncue/map"));
    let output = etcd.oncue("cluster repair --after-seconds 777 --map map.toml");
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("use-etcd"));
    assert_eq!(printed(etcd.administer("get /oncue/map")), "");
}

/// A command cannot tell that etcd is from a backup, if its own file is no later.
#[test]
fn a_steward_mends_an_etcd_that_was_set_back_and_has_reached_its_version_again() {
    let Some(etcd) = SecureEtcd::start() else { return };
    let steward = open(&etcd, BY_PASSWORD);
    let backup = steward.latest();
    set_repair(&steward, 1).unwrap();
    printed(etcd.administer("del /oncue/map"));
    backup.save(&etcd.path("map.toml")).unwrap();
    let command = open(&etcd, BY_PASSWORD);
    set_repair(&command, 2).unwrap();
    assert_eq!(command.latest().version, steward.latest().version);

    let mended = steward.edit(|_| Ok(())).unwrap();
    assert_eq!(mended.repair_after_seconds, Some(1));
    assert_eq!(command.refresh().unwrap(), mended);
    assert_eq!(steward.edit(|_| Ok(())).unwrap(), mended);
}

#[test]
fn a_command_that_reads_etcd_leaves_the_latest_map_in_its_file() {
    let Some(etcd) = SecureEtcd::start() else { return };
    let source = open(&etcd, BY_PASSWORD);
    fs::copy(etcd.path("map.toml"), etcd.path("own.toml")).unwrap();
    set_repair(&source, 777).unwrap();
    Secret::generate().save(etcd.path("secret")).unwrap();
    etcd.oncue("cluster status --map own.toml");
    assert_eq!(ShardMap::load(&etcd.path("own.toml")).unwrap(), *source.latest());
}

/// The first freezes, so its watch ends only when it is due for renewal, after half a minute.
#[test]
fn a_follower_goes_on_with_an_etcd_that_has_silently_taken_the_place_of_another() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    let [(first, first_url), (second, second_url)] = ["1", "2"].map(|it| plain_etcd(&path(it)));
    let open = |name: &str, url: &str| {
        fs::copy(path("map.toml"), path(name)).unwrap();
        let file = path(name).display().to_string();
        let use_etcd = || oncue(&["cluster", "use-etcd", url, "--map", &file]).status.success();
        wait_until("etcd takes the map", use_etcd);
        MapSource::open(&path(name), None).unwrap()
    };
    printed(oncue(&["config", "map", path("map.toml").to_str().unwrap(), "s0=127.0.0.1:1"]));
    let (early, late) = (open("early.toml", &first_url), open("late.toml", &second_url));
    (1..20).for_each(|seconds| set_repair(&early, seconds).unwrap());
    second.pause();
    let mut map = ShardMap::clone(&early.latest());
    map.etcd.as_mut().unwrap().endpoints.push(second_url);
    map.save(&path("follower.toml")).unwrap();
    let follower = MapSource::open(&path("follower.toml"), None).unwrap();
    follower.follow(|_| Ok(())).unwrap();
    // By the second change it is watching.
    for seconds in [20, 21] {
        set_repair(&early, seconds).unwrap();
        wait_until("it follows", || follower.latest().repair_after_seconds == Some(seconds));
    }
    first.pause();
    second.resume();
    let raise = |map: &mut ShardMap| {
        (map.version, map.repair_after_seconds) = (100, Some(777));
        Ok(())
    };
    wait_until("the second takes a change", || late.edit(raise).is_ok());
    wait_until("it follows the second", || follower.latest().repair_after_seconds == Some(777));
}

/// It runs as a task of tokio, as an embedder's code may.
#[test]
fn a_silent_endpoint_is_given_three_seconds_and_then_passed_over() {
    let Some(etcd) = SecureEtcd::start() else { return };
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let flags = format!("https://{} {BY_PASSWORD}", silent.local_addr().unwrap());
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
        let source = open(&etcd, &flags);
        (1..200).for_each(|seconds| set_repair(&source, seconds).unwrap());
        etcd.process.pause();
        wait_until("all of etcd has stopped", || is_frozen(etcd.process.pid()));
        let started = Instant::now();
        let error = source.refresh().unwrap_err().to_string();
        assert!((6..9).contains(&started.elapsed().as_secs()), "{:?}", started.elapsed());
        assert!(error.contains(&etcd.url) && error.contains("check that etcd is up"), "{error}");
        etcd.process.resume();
        source.refresh().unwrap();
    });
}
