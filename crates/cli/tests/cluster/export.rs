//! What `oncue shard export` prints, loaded into another cluster.

use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP, SIGTERM};
use oncue_rig::Scratch;
use oncue_testing::wait_until;

use crate::support::{Cluster, is_frozen, kill, oncue, printed, rot, signal};

#[test]
fn binary_keys_of_any_length_come_back_with_their_flags_and_expiry() {
    let keys = ["\0\x01 \x02", "k\r\nflush_all", "\t", &" ".repeat(250)];
    let keys = keys.map(|key| BASE64_STANDARD.encode(key));
    let folders = [(); 2].map(|()| Scratch::new().unwrap());
    let [mut old, new] =
        folders.each_ref().map(|it| Cluster::start(it.path(), &["--servers", "1"]));
    for key in &keys {
        old.connect(0).expect(&format!("ms {key} 1 b F7 T1000\r\nv\r\n"), "HD\r\n");
    }
    old.stop(SIGTERM);
    let folder = old.nodes.servers[0].data_dir.to_str().unwrap();
    let mut client = new.connect(0);
    client.expect(&printed(oncue(&["shard", "export", folder])), &"HD\r\n".repeat(keys.len()));
    for key in &keys {
        client.expect(&format!("mg {key} b f v\r\n"), "VA 1 f7\r\nv\r\n");
        let reply = client.first_line(&format!("mg {key} b t\r\n"));
        let seconds: u32 = reply.trim_start_matches("HD t").trim_end().parse().unwrap();
        assert!((800..=1010).contains(&seconds), "{reply}");
    }
}

#[test]
fn a_damaged_log_gives_no_value_that_the_cache_never_had() {
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    cluster.connect(0).expect("set lock 0 0 6\r\nrotten\r\n", "STORED\r\n");
    cluster.connect(0).expect("add lock 0 0 5\r\nrival\r\n", "NOT_STORED\r\n");
    cluster.stop(SIGTERM);
    let data = cluster.nodes.servers[0].data_dir.to_str().unwrap();
    rot(format!("{data}/log/0000000000000001.raftlog"), "rotten");
    assert!(!String::from_utf8_lossy(&oncue(&["shard", "export", data]).stdout).contains("rival"));
}

#[test]
fn the_values_whose_outcome_is_lost_go_to_a_second_file() {
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    let mut client = cluster.connect(0);
    let mut send = |command: &str, value: &str| {
        client.first_line(&format!("{command} 0 0 {}\r\n{value}\r\n", value.len()))
    };
    for (command, value) in [("set list", "a"), ("set lock", "old"), ("append list", "rotten")] {
        assert_eq!(send(command, value), "STORED\r\n");
    }
    for (command, value) in [("append list", "c"), ("add lock", "rival"), ("set new", "sure")] {
        send(command, value);
    }
    cluster.stop(SIGTERM);
    let data = cluster.nodes.servers[0].data_dir.to_str().unwrap();
    rot(format!("{data}/log/0000000000000001.raftlog"), "rotten");
    let second = folder.path().join("doubtful");
    let export = || oncue(&["shard", "export", data, "--doubtful", second.to_str().unwrap()]);
    let values = |bytes: &[u8]| {
        let mut values = Vec::from_iter(str::from_utf8(bytes).unwrap().lines().skip(1).step_by(2));
        values.sort_unstable();
        values.join(" ")
    };
    let (output, doubtful) = (export(), std::fs::read(&second).unwrap());
    assert_eq!([values(&output.stdout), values(&doubtful)], ["a old sure", "ac rival"]);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("2 values are doubtful"), "{said}");
    assert!(String::from_utf8_lossy(&export().stderr).contains("give --doubtful a new file"));
    assert_eq!(std::fs::read(&second).unwrap(), doubtful);
}

#[test]
fn a_key_comes_back_to_the_shard_that_its_writer_chose() {
    let folders = [(); 3].map(|()| Scratch::new().unwrap());
    let [mut old, new, other] = [(0, "4"), (1, "4"), (2, "3")].map(|(index, shards)| {
        Cluster::start(folders[index].path(), &["--servers", "1", "--shards", shards])
    });
    crate::backup::fill_chosen_shards(&old);
    old.stop(SIGTERM);
    let folder = old.nodes.servers[0].data_dir.to_str().unwrap();
    let commands = printed(oncue(&["shard", "export", folder]));
    let replies = |cluster: &Cluster, word: &str| {
        cluster.connect(0).until_no_op(&commands).iter().filter(|it| it.contains(word)).count()
    };
    assert_eq!([replies(&new, "HD"), replies(&other, "chose its shard")], [3, 3]);
    crate::backup::check_chosen_shards(&new);
}

#[test]
fn a_write_that_only_its_leader_has_is_doubtful_and_a_saved_one_is_not() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let (mut client, servers) = (cluster.connect(0), &cluster.nodes.servers);
    let has_logged = |data: &Path, value: &[u8]| {
        let log = std::fs::read(data.join("log/0000000000000001.raftlog")).unwrap();
        log.windows(value.len()).any(|it| it == value)
    };
    let mut lone = None;
    // A write reaches the one server that runs only if that leads, and has not yet stepped down.
    for (round, server) in servers.iter().cycle().enumerate().take(60) {
        let set = |value: &str| format!("set k 0 0 {}\r\n{value}\r\n", value.len());
        wait_until("it is saved", || client.first_line(&set("saved")) == "STORED\r\n");
        let others = || servers.iter().filter(|it| it.pid != server.pid);
        others().for_each(|it| signal(it.pid, SIGSTOP));
        wait_until("they stop", || others().all(|it| is_frozen(it.pid)));
        let value = format!("unsaved {round}.");
        assert!(client.first_line(&set(&value)).starts_with("SERVER_ERROR"));
        if has_logged(&server.data_dir, value.as_bytes()) {
            lone = Some((server, value));
            break;
        }
        others().for_each(|it| signal(it.pid, SIGCONT));
    }
    let (server, value) = lone.expect("no leader has taken a write");
    servers.iter().for_each(|it| kill(it.pid));
    let (data, second) = (server.data_dir.to_str().unwrap(), folder.path().join("doubtful"));
    let output = oncue(&["shard", "export", data, "--doubtful", second.to_str().unwrap()]);
    assert_eq!(str::from_utf8(&output.stdout).unwrap(), "set k 0 0 5\r\nsaved\r\n");
    assert!(!output.status.success() && std::fs::read_to_string(second).unwrap().contains(&value));
}

#[test]
fn a_replica_that_falls_idle_saves_that_its_last_write_is_committed() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let mut client = cluster.connect(0);
    wait_until("it is saved", || client.first_line("set k 0 0 1\r\nv\r\n") == "STORED\r\n");
    // A running server's folder is locked, so its log is read from a copy.
    let (data, copy) = (&cluster.nodes.servers[0].data_dir, folder.path().join("copy"));
    std::fs::create_dir_all(copy.join("log")).unwrap();
    wait_until("an export prints it", || {
        let file = "log/0000000000000001.raftlog";
        std::fs::copy(data.join(file), copy.join(file)).unwrap();
        oncue(&["shard", "export", copy.to_str().unwrap()]).stdout == b"set k 0 0 1\r\nv\r\n"
    });
}
