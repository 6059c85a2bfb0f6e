//! `oncue up`, `get` and `set`.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::path::Path;
use std::process::Command;

use nix::sys::signal::Signal;
use oncue_rig::{Disk, DiskState, Scratch};
use oncue_testing::{Need, require, wait_until};

use crate::support::{Cluster, ONCUE, is_gone, kill, oncue, printed, respawn, signal};

#[test]
fn data_outlasts_a_run_and_no_process_does() {
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &[]);
    let token = printed(oncue(&["set", "greeting", "hello", "--map", &cluster.map]));
    let get = ["get", "greeting", "--map", &cluster.map, "--after", token.trim()];
    assert_eq!(printed(oncue(&get)), "hello");
    assert!(!oncue(&["get", "nothing", "--map", &cluster.map]).status.success());
    assert!(cluster.stop(Signal::SIGINT).success());
    assert!(cluster.pids().into_iter().all(is_gone));

    let mut cluster = Cluster::start(folder.path(), &[]);
    assert_eq!(printed(oncue(&["get", "greeting", "--map", &cluster.map])), "hello");
    cluster.stop(Signal::SIGKILL);
    wait_until("its nodes die with it", || cluster.pids().into_iter().all(is_gone));
}

fn assert_is_private(path: &Path) {
    // A draft may have gone since it was listed.
    let Ok(status) = fs::symlink_metadata(path) else { return };
    assert_eq!(status.mode() & 0o077, 0, "{} is open to others", path.display());
    fs::read_dir(path).into_iter().flatten().for_each(|it| assert_is_private(&it.unwrap().path()));
}

#[test]
fn all_that_a_cluster_keeps_on_disk_is_closed_to_other_users() {
    let folder = Scratch::new().unwrap();
    fs::set_permissions(folder.path(), Permissions::from_mode(0o755)).unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    printed(oncue(&["set", "greeting", "hello", "--map", &cluster.map]));
    assert_is_private(folder.path());

    let server = &cluster.nodes.servers[0];
    fs::set_permissions(&server.data_dir, Permissions::from_mode(0o755)).unwrap();
    kill(server.pid);
    let _server = respawn(&server.command);
    let mode = || fs::metadata(&server.data_dir).unwrap().mode() & 0o777;
    wait_until("it has closed its folder", || mode() == 0o700);
}

#[test]
fn a_folder_that_another_user_has_made_is_refused_and_no_file_is_harmed() {
    if !require(Need::OtherUsers) {
        return;
    }
    let outer = Scratch::new().unwrap();
    let (folder, precious) = (outer.path().join("oncue"), outer.path().join("precious"));
    fs::write(&precious, "kept").unwrap();
    fs::create_dir(&folder).unwrap();
    symlink(&precious, folder.join("map.toml.lock")).unwrap();
    // So that a command which is not refused ends too.
    fs::write(folder.join("secret"), "nonsense").unwrap();
    lchown(&folder, Some(65534), None).unwrap();
    let refusal = oncue(&["up", "--dir", folder.to_str().unwrap()]).stderr;
    assert_eq!(fs::read(&precious).unwrap(), b"kept");
    assert!(String::from_utf8_lossy(&refusal).contains("chown"));
}

#[test]
fn the_number_of_shards_is_chosen_once() {
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &["--shards", "7"]);
    assert!(
        printed(oncue(&["cluster", "status", "--map", &cluster.map])).contains("7 of 7 shards")
    );
    assert!(cluster.stop(Signal::SIGINT).success());
    let refusal = oncue(&["up", "--shards", "8", "--dir", folder.path().to_str().unwrap()]).stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("holds the data of 7 shards"));
}

#[test]
fn a_shaped_cluster_works_inside_its_namespaces_and_removes_them() {
    if !require(Need::Shaping) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &["--shaped"]);
    let namespaces: Vec<_> =
        cluster.nodes.servers.iter().map(|server| server.netns.clone().unwrap()).collect();
    let inside = |command: &[&str]| {
        printed(
            Command::new("ip")
                .args(["netns", "exec", &namespaces[0]])
                .args(command)
                .output()
                .unwrap(),
        )
    };
    assert!(inside(&["tc", "qdisc", "show", "dev", "eth0"]).contains("rate 10Gbit"));
    inside(&[ONCUE, "set", "greeting", "hello", "--map", &cluster.map]);
    assert_eq!(inside(&[ONCUE, "get", "greeting", "--map", &cluster.map]), "hello");

    assert!(cluster.stop(Signal::SIGTERM).success());
    assert!(cluster.pids().into_iter().all(is_gone));
    assert!(!namespaces.iter().any(|name| Path::new("/var/run/netns").join(name).exists()));
}

#[test]
fn the_recorded_commands_bring_back_a_killed_cluster_with_one_empty_disk() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let (get_all, values) = cluster.connect(0).fill(200);
    cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::SIGKILL));
    wait_until("all are dead", || {
        cluster.pids().into_iter().all(|pid| !Path::new(&format!("/proc/{pid}")).exists())
    });
    let servers = &cluster.nodes.servers;
    Disk::create(&servers[0].data_dir).unwrap().restore(DiskState::Empty).unwrap();

    let _emptied = respawn(&servers[0].command);
    wait_until("it listens", || !cluster.http(0, "/ready").is_empty());
    assert!(cluster.http(0, "/ready").starts_with("HTTP/1.0 503"), "it cannot catch up alone");

    let _others = [&servers[1], &servers[2]].map(|server| cluster.reboot(server));
    let _gateway = respawn(&cluster.nodes.gateways[1].command);
    wait_until("all are ready", || {
        (0..3).all(|server| cluster.http(server, "/ready").starts_with("HTTP/1.0 200"))
    });
    cluster.connect(1).expect(&get_all, &values);
}

#[test]
fn metrics_count_the_keys_and_the_calls() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    cluster.connect(0).fill(50);
    let total = |page: &str, name: &str| -> f64 {
        let samples = page.lines().filter(|line| line.starts_with(name));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    };
    let scrape = || cluster.http(0, "/metrics");
    wait_until("every replica has every key", || total(&scrape(), "oncue_replica_keys") == 50.0);
    assert!(total(&scrape(), "oncue_calls_answered_total") > 0.0);
    let answered = r#"oncue_service_requests_total{service="default",outcome="answered"}"#;
    assert!(total(&scrape(), answered) > 0.0);
    // Calls may still be arriving, so a scrape can find one that is only half counted.
    wait_until("the histograms have counted each call once", || {
        let page = scrape();
        let total = |name: &str| total(&page, name);
        // A slow write's attempt is given up for the next one, and its handler runs all the same.
        // One of the gateway's own reads may be given up before its handler starts.
        let abandoned = total(&answered.replace("answered", "abandoned"));
        let started = total(r#"oncue_service_core_wait_seconds_count{service="default"}"#);
        total(r#"oncue_service_latency_seconds_count{service="default"}"#) == total(answered)
            && (total(answered)..=total(answered) + abandoned).contains(&started)
    });
    assert!(cluster.http(0, "/healthz").starts_with("HTTP/1.0 200"));

    let page = cluster.http(0, "/metrics");
    let manual = include_str!("../../../../docs/operating.md");
    let words = manual.split(|it: char| !it.is_ascii_lowercase() && it != '_');
    for series in words.filter(|word| word.starts_with("oncue_")) {
        assert!(page.contains(&format!("\n{series}")), "{series} is documented, but not served");
    }

    if require(Need::Promtool) {
        let page = folder.path().join("metrics");
        std::fs::write(&page, cluster.http(0, "/metrics").split_once("\r\n\r\n").unwrap().1)
            .unwrap();
        let input = std::fs::File::open(page).unwrap();
        printed(Command::new("promtool").args(["check", "metrics"]).stdin(input).output().unwrap());
    }
}
