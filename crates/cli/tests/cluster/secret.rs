//! The cluster's secret: who can read it, replacing it under load, and what a recording holds.

use std::fs::{self, Permissions};
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use nix::sys::signal::Signal;
use oncue::Silence;
use oncue_proto::{Keys, MethodId};
use oncue_rig::{Link, Network, Role, Scratch};
use oncue_testing::{Need, require, wait_until};

use crate::errors::assert_advises;
use crate::support::{Cluster, is_gone, kill, oncue, printed, respawn, signal};

#[test]
fn a_secret_may_begin_with_a_byte_order_mark() {
    let folder = Scratch::new().unwrap();
    let secret = folder.path().join("secret").display().to_string();
    printed(oncue(&["secret", "new", &secret]));
    let keys = printed(oncue(&["secret", "show", &secret]));
    fs::write(&secret, format!("\u{feff}{}", fs::read_to_string(&secret).unwrap())).unwrap();
    assert_eq!(printed(oncue(&["secret", "show", &secret])), keys);
}

#[test]
fn a_secret_that_is_given_in_place_of_another_file_is_not_printed() {
    let folder = Scratch::new().unwrap();
    let [secret, out] = ["secret", "out"].map(|it| folder.path().join(it).display().to_string());
    printed(oncue(&["secret", "new", &secret]));
    let text = fs::read_to_string(&secret).unwrap();
    let key = text.lines().last().unwrap();
    for words in [
        &["secret", "issue", &secret, &secret, &out][..],
        &["get", "key", "--map", &secret],
        &["serve", "--config", &secret],
        &["names", "show", "any", "--names", &secret],
    ] {
        let error = String::from_utf8(oncue(words).stderr).unwrap();
        assert!(error.contains("line 2, ") && !error.contains(&key[..16]), "{words:?}: {error}");
    }
}

#[test]
fn no_step_of_a_rotation_is_taken_beside_another() {
    let folder = Scratch::new().unwrap();
    let secret = folder.path().join("secret").display().to_string();
    let keys = printed(oncue(&["secret", "new", &secret]));
    let lock = oncue_files::open_lock(&folder.path().join("secret.lock")).unwrap();
    lock.lock().unwrap();
    assert!(!oncue(&["secret", "add", &secret]).status.success());
    assert_eq!(printed(oncue(&["secret", "show", &secret])), keys);
}

#[test]
fn a_rotation_under_load_fails_no_call_and_shuts_the_old_secret_out() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let [secret, old] = ["secret", "old"].map(|it| folder.path().join(it).display().to_string());
    fs::copy(&secret, &old).unwrap();

    let is_done = AtomicBool::new(false);
    let rotation = std::thread::scope(|scope| {
        for gateway in [0, 1] {
            let (mut client, is_done) = (cluster.connect(gateway), &is_done);
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    let (request, reply) = client.fill(20);
                    client.expect(&request, &reply);
                }
            });
        }
        let rotation = oncue(&["secret", "rotate", &secret]);
        is_done.store(true, Relaxed);
        rotation
    });
    assert_eq!(printed(rotation).lines().count(), 3);
    // The cluster's patience would hide a gap, since what is dropped is sent again.
    for server in 0..cluster.nodes.servers.len() {
        assert!(cluster.http(server, "/metrics").contains("\noncue_unauthentic_total 0\n"));
    }
    assert_eq!(fs::metadata(&secret).unwrap().permissions().mode() & 0o777, 0o600);

    let get = ["get", "k7", "--map", &cluster.map, "--secret-file"];
    assert_eq!(printed(oncue(&[&get[..], &[&secret]].concat())).trim(), "00007");
    wait_until("the old secret is shut out", || {
        !oncue(&[&get[..], &[&old, "--timeout-ms=200"]].concat()).status.success()
    });
}

#[test]
#[ignore = "known bug: a-dead-server-passes-for-a-deaf-one"]
fn a_dead_server_that_others_on_this_machine_call_is_not_taken_for_deaf() {
    if !require(Need::Shaping) {
        return;
    }
    let network = Network::shaped(&Link::default(), &[Role::Host; 2]).unwrap();
    let (own, dead) = (&network.nodes()[0], (network.nodes()[1].ip(), 7400).into());
    let caller = own.enter(|| UdpSocket::bind("0.0.0.0:0")).unwrap().unwrap();
    let call = || _ = caller.send_to(&[0], dead);
    (0..100).for_each(|_| call());
    let silence = std::thread::scope(|scope| {
        let examiner = scope.spawn(|| own.enter(|| Silence::of(dead)).unwrap());
        wait_until("it is examined", || {
            call();
            examiner.is_finished()
        });
        examiner.join().unwrap()
    });
    assert_ne!(silence, Silence::Deaf);
}

#[test]
fn a_wrong_secret_is_told_from_a_dead_server_and_draws_no_advice_to_drain() {
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &[]);
    let wrong = folder.path().join("wrong").display().to_string();
    printed(oncue(&["secret", "new", &wrong]));
    let map = format!("--map {}", cluster.map);
    let commands = [
        format!("cluster status {map}"),
        format!("shard status {map}"),
        format!("get key {map}"),
        format!("set key value {map}"),
        format!("services --host {}", cluster.nodes.servers[0].udp),
    ];
    let complaint = |command: &String| {
        let flags = ["--timeout-ms=300", "--secret-file", &wrong];
        let output = oncue(&Vec::from_iter(command.split(' ').chain(flags)));
        assert!(!output.status.success(), "{command}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    for text in commands.iter().map(complaint) {
        assert!(
            text.contains("most likely has another secret") && !text.contains("drain"),
            "{text}"
        );
    }

    // One dead server among them does not make the others' silence mean more.
    kill(cluster.nodes.servers[2].pid);
    assert!(!complaint(&commands[0]).contains("drain"));
    cluster.stop(Signal::SIGTERM);
    for text in commands.iter().map(complaint) {
        assert!(!text.contains("another secret"), "{text}");
    }
    assert!(complaint(&commands[0]).contains("nothing is listening"));
}

#[test]
fn a_secret_that_is_open_missing_or_damaged_is_refused() {
    let folder = Scratch::new().unwrap();
    let file = folder.path().join("secret").display().to_string();
    assert_advises(&format!("secret show {file}"), "make one with `oncue secret new`");
    printed(oncue(&["secret", "new", &file]));
    assert_advises(&format!("secret new {file}"), "use `oncue secret rotate`");
    assert_advises(&format!("secret switch {file}"), "add another first");

    fs::write(&file, "password\n").unwrap();
    assert_advises(&format!("secret show {file}"), "64 hexadecimal digits");
    fs::set_permissions(&file, Permissions::from_mode(0o644)).unwrap();
    assert_advises(&format!("secret show {file}"), "chmod 600");
}

#[test]
fn a_step_that_is_repeated_or_left_out_never_keeps_the_old_key() {
    let folder = Scratch::new().unwrap();
    let file = folder.path().join("secret").display().to_string();
    let take = |step| printed(oncue(&["secret", step, &file]));
    let old = take("new").split_whitespace().last().unwrap().to_owned();
    take("add");
    assert_advises(&format!("secret add {file}"), "switch, and then retire");
    assert_advises(&format!("secret retire {file}"), "switch first");
    assert_eq!(take("switch"), take("switch"));
    assert!(!take("retire").contains(&old));

    // A rotation finishes one that was interrupted, and keeps neither of its keys.
    let both = take("add");
    let last = take("rotate").split_whitespace().last().unwrap().to_owned();
    assert!(!both.contains(&last) && !take("show").contains(" and "));
}

/// A first contact is all that a server takes from a recording.
#[test]
fn a_first_contact_between_servers_carries_no_replication() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::SIGKILL));
    wait_until("they are gone", || cluster.pids().into_iter().all(is_gone));

    let tap = UdpSocket::bind(cluster.nodes.servers[1].udp).unwrap();
    tap.set_read_timeout(Some(std::time::Duration::from_secs(120))).unwrap();
    let _server = respawn(&cluster.nodes.servers[0].command);
    let secret = fs::read_to_string(folder.path().join("secret")).unwrap();
    let key = hex::FromHex::from_hex(secret.lines().last().unwrap()).unwrap();
    let (keys, mut sealed, mut room) = (Keys::new(&[key]).unwrap(), [0; 2000], Vec::new());
    let replicate = MethodId::new("store", "replicate");
    let replicate = [replicate.service, replicate.method].map(u32::to_le_bytes).concat();
    for _ in 0..50 {
        let (bytes, names) = (tap.recv(&mut sealed).unwrap(), tap.local_addr().into_iter());
        let (_, clear) = keys.open(&sealed[..bytes], names, &mut room).unwrap();
        assert!(!clear.windows(8).any(|window| window == replicate));
    }
}

#[test]
fn a_rotation_through_a_link_waits_for_one_of_the_file_itself() {
    let folder = Scratch::new().unwrap();
    let [secret, link] = ["secret", "link"].map(|it| folder.path().join(it).display().to_string());
    printed(oncue(&["secret", "new", &secret]));
    std::os::unix::fs::symlink(&secret, &link).unwrap();
    let lock = fs::File::create(format!("{secret}.lock")).unwrap();
    lock.lock().unwrap();
    let refusal = oncue(&["secret", "rotate", &link]);
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("under way"), "{refusal:?}");
}

#[test]
fn a_cluster_runs_on_credentials_and_each_workload_does_only_what_it_is_listed_for() {
    let (folder, office) = (Scratch::new().unwrap(), Scratch::new().unwrap());
    let path = |name: &str| office.path().join(name).display().to_string();
    let policy = "store.'*'.admin = ['store']\nstore.store.read = ['saver', 'web']\n\
                  store.default = { read = ['leaf', 'saver'], write = ['web'] }\n\
                  store.added.write = ['leaf']";
    fs::write(path("policy"), policy).unwrap();
    printed(oncue(&["secret", "new", &path("authority")]));
    let issued = oncue(&["secret", "issue", &path("authority"), &path("policy"), &path("out")]);
    assert!(printed(issued).ends_with("leaf, saver, store, web\n"));
    fs::copy(path("out/store.credential"), folder.path().join("secret")).unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let run = |workload: &str, words: &[&str]| {
        let credential = path(&format!("out/{workload}.credential"));
        let flags = ["--map", &cluster.map, "--secret-file", &credential];
        let timeout = ["get", "set"].contains(&words[0]).then_some("--timeout-ms=5000");
        oncue(&[words, &flags, timeout.as_slice()].concat())
    };
    let expect_refusal = |workload: &str, words: &[&str], reason: &str| {
        let refusal = String::from_utf8(run(workload, words).stderr).unwrap();
        assert!(refusal.contains(reason), "{refusal}");
    };

    printed(run("web", &["set", "key", "kept"]));
    expect_refusal("leaf", &["set", "key", "lost"], "leaf lacks `write` access to default");
    assert_eq!(printed(run("leaf", &["get", "key"])).trim(), "kept");

    printed(run("store", &["cache", "add", "added", "--shards=1"]));
    printed(run("leaf", &["set", "key", "own", "--cache=added"]));
    expect_refusal(
        "web",
        &["set", "key", "lost", "--cache=added"],
        "lacks `write` access to added",
    );
    expect_refusal("web", &["get", "key", "--cache=added"], "web lacks `read` access to added");

    for command in [
        "cluster status",
        "cluster can-stop s0",
        "cluster found",
        "cache list",
        "shard trust default/0 --server s0",
    ] {
        expect_refusal("leaf", &Vec::from_iter(command.split(' ')), "denies its status");
    }

    let backup = path("backup");
    expect_refusal("saver", &["backup", &backup], "saver lacks `read` access to added");
    expect_refusal("leaf", &["backup", &backup], "leaf may not call store/scan");
    printed(run("saver", &["backup", &backup, "--cache=default"]));
    expect_refusal("web", &["restore", &backup, "--replace"], "`admin` may flush it");
    let address = std::net::SocketAddr::new(cluster.nodes.servers[0].udp.ip(), 11300);
    let flags = ["--map", &cluster.map, "--secret-file", &path("out/web.credential")];
    let words = ["gateway", "--timeout-ms=5000", &format!("--listen={address}")];
    let _gateway =
        oncue_rig::Launch::new(crate::support::ONCUE).args(words).args(flags).spawn().unwrap();
    let reply = crate::support::Memcached::connect(address).first_line("flush_all\r\n");
    assert!(reply.contains("`admin`"), "{reply}");
    assert_eq!(printed(run("leaf", &["get", "key"])).trim(), "kept");
    cluster.connect(0).expect("flush_all\r\n", "OK\r\n");
    wait_until("it is empty", || run("store", &["restore", &backup, "--check"]).status.success());
    expect_refusal("web", &["restore", &backup], "no key was changed");
    printed(run("store", &["restore", &backup]));
}

#[test]
fn issuing_again_keeps_the_readers_of_the_folder() {
    let office = Scratch::new().unwrap();
    let path = |name: &str| office.path().join(name).display().to_string();
    fs::write(path("policy"), "store.'*'.admin = ['store']").unwrap();
    printed(oncue(&["secret", "new", &path("authority")]));
    let mode_after_issue = || {
        printed(oncue(&["secret", "issue", &path("authority"), &path("policy"), &path("out")]));
        fs::metadata(path("out")).unwrap().permissions().mode() & 0o777
    };
    assert_eq!(mode_after_issue(), 0o700);
    for mode in [0o750, 0o770] {
        fs::set_permissions(path("out"), fs::Permissions::from_mode(mode)).unwrap();
        assert_eq!(mode_after_issue(), 0o750);
    }
}

#[test]
fn a_server_that_has_lost_its_last_caller_gets_a_credential_in_a_new_folder() {
    let folder = tempfile::tempdir().unwrap();
    let policy: oncue_operate::Policy = "leaf.a.read = []\nback.a.read = ['web']".parse().unwrap();
    let names = policy.issue(&oncue::Secret::generate(), folder.path()).unwrap();
    assert_eq!(names, ["back", "leaf", "web"]);
    let text = std::fs::read_to_string(folder.path().join("leaf.credential")).unwrap();
    assert!(!text.contains("caller"));
}
