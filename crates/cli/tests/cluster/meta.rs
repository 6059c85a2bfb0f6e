//! The meta commands and `gat`, held against a real memcached and against rival clients.

use std::collections::HashMap;
use std::thread;

use nix::sys::signal::Signal;
use oncue_rig::{Launch, Scratch, ServerEntry};
use oncue_testing::{Need, free_address, require, wait_until};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::{Cluster, Memcached, is_gone, respawn, signal};

/// Each is a command, the flags that it may get, and the line after it. `KEY` is one of a few
/// keys, and `CAS` its latest version. Counters have keys of their own, since memcached pads one
/// that shrinks, and clears the marks of one that grows. The store does neither.
const COMMANDS: &[(&str, &str, &str)] = &[
    ("mg KEY", "v c f s t k q u O7 T3000 N4000 R2500 R3500", ""),
    ("mg KEY", "v c t T0", ""),
    ("mg KEY v T-1", "k", ""),
    ("ms KEY 2", "c k q O7 F9 T2000 T0 I CCAS C1 C99999999999 MS ME MR MA MP", "\r\nhi"),
    ("md KEY", "k q O7 I T2000 CCAS C1", ""),
    ("md KEY I", "T3000", ""),
    ("gat 2000 KEY absent KEY", "", ""),
    ("gats 0 KEY", "", ""),
    ("gets KEY", "", ""),
    ("touch KEY 3000", "", ""),
    ("append KEY 0 0 1", "", "\r\n!"),
    ("ma nKEY", "v c t k O7 N2000 J5 D3 D18446744073709551615 T3000 MD M+ M- CCAS C1", ""),
    ("ma nKEY q", "v MI", ""),
    ("mg nKEY", "c t", ""),
    ("md nKEY", "", ""),
    ("ms nKEY 1", "", "\r\nx"),
    ("ms ACAK 1 b", "k c", "\r\nb"),
    ("mg ACAK b", "k v", ""),
];

/// After these the gateway hangs up, where memcached would take the value for commands.
const UNKNOWN_LENGTHS: &[&str] = &["ms", "ms k", "ms k x", "ms k -1"];

/// One of the two servers.
struct Side {
    client: Memcached,
    /// Each key and version that it has shown, and how many it had shown before.
    versions: HashMap<(String, String), usize>,
}

impl Side {
    /// The whole reply, with versions numbered in order of appearance and times to live rounded.
    fn ask(&mut self, request: &str) -> String {
        let key_at = if request.starts_with("gat") { 2 } else { 1 };
        let key = request.split_whitespace().nth(key_at).unwrap_or_default();
        let mut request = request.to_string();
        if request.contains("CAS") {
            let line = self.client.until_no_op(&format!("gets {key}\r\n")).remove(0);
            request = request.replace("CAS", line.split(' ').nth(4).unwrap_or("1"));
        }
        let lines = self.client.until_no_op(&format!("{request}\r\n"));
        let mut words = Vec::new();
        for line in lines {
            words.extend(line.split(' ').enumerate().map(|word| self.normalise(key, &line, word)));
            words.push("|".into());
        }
        words.join(" ")
    }

    fn normalise(&mut self, key: &str, line: &str, (index, word): (usize, &str)) -> String {
        let number = |letter| word.strip_prefix(letter).filter(|it| it.parse::<u64>().is_ok());
        let classic_version = (line.starts_with("VALUE ") && index == 4).then_some(word);
        if let Some(version) = number('c').or(classic_version).filter(|&it| it != "0") {
            let count = self.versions.len();
            format!(
                "version-{}",
                self.versions.entry((key.into(), version.into())).or_insert(count)
            )
        } else if let Some(seconds) = number('t') {
            format!("t{}000", (seconds.parse::<u64>().unwrap() + 500) / 1000)
        } else {
            word.into()
        }
    }
}

/// Sends each request to a gateway and to memcached, and requires the same reply.
fn compare(requests: impl IntoIterator<Item = String>) {
    if !require(Need::Memcached) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let address = free_address();
    let flags = ["-u", "root", "-l", "127.0.0.1", "-p", &address.port().to_string()];
    // While one of these threads holds a counter, memcached counts in a copy, which has no marks.
    let no_threads = ["-o", "no_lru_maintainer,no_lru_crawler"];
    let _memcached = Launch::new("memcached").args(flags).args(no_threads).spawn().unwrap();
    let clients = [cluster.connect(0), Memcached::connect(address)];
    let [mut ours, mut theirs] = clients.map(|client| Side { client, versions: HashMap::new() });
    // After this, 1 is an old version to both.
    theirs.ask("ms first 0\r\n");
    let mut story = Vec::new();
    for request in requests {
        let (reply, expected) = (ours.ask(&request), theirs.ask(&request));
        story.push(format!("{request:?} => {expected}"));
        assert_eq!(reply, expected, "after {:#?}", &story[story.len().saturating_sub(20)..]);
        if UNKNOWN_LENGTHS.contains(&&*request) {
            assert_eq!(ours.client.first_line(""), "", "it is still open after {request}");
            ours.client = cluster.connect(0);
        }
    }
}

fn random_request(coin: &mut SmallRng) -> String {
    let (command, flags, value) = COMMANDS.choose(coin).unwrap();
    let mut flags = Vec::from_iter(flags.split_whitespace().filter(|_| coin.random_bool(0.3)));
    flags.sort_by_key(|flag| flag.as_bytes()[0]);
    flags.dedup_by_key(|flag| flag.as_bytes()[0]);
    flags.shuffle(coin);
    let line = [&[*command], &flags[..]].concat().join(" ");
    line.replace("KEY", ["a", "b"].choose(coin).unwrap()) + value
}

#[test]
fn random_commands_get_the_replies_that_memcached_gives() {
    let mut coin = SmallRng::seed_from_u64(1);
    compare((0..6000).map(|_| random_request(&mut coin)));
}

#[test]
fn counting_keeps_the_marks_as_memcached_does() {
    let requests = "ms n 1\r\n5|md n I|incr n 1|mg n v|decr n 2|mg n v|md n I|ma n|mg n v";
    compare(requests.split('|').map(String::from));
}

#[test]
fn a_version_of_zero_is_no_older_version() {
    let requests = "ms k 1 I C0\r\na|ms k 1\r\nb|ms k 1 I C0\r\nc|ms k 1 MR C0 I\r\nd|mg k v";
    compare(requests.split('|').map(String::from));
}

#[test]
fn bad_meta_commands_get_the_errors_that_memcached_gives() {
    let (key, opaque) = ("k".repeat(251), "7".repeat(32));
    let requests = format!(
        "mg|ms|md|ma|gat|gat 1|gat x k|gats 1 {key}|mg {key}|md {key}|ma {key}|ms k|ms k x|ms k -1|\
         mg k z|mg k v v|mg k Tx|mg k Nx|mg k Rx|mg k O{opaque}|mg ! b|mg YQ b|mg k Lpath Ppath|\
         mg k noreply|md k z|md k Cx|md k q q|ma k Mx|ma k Dx|ma k Jx|ms k 1 z\r\nx|ms k 1 MX\r\nx|\
         ms k 1 MSS\r\nx|ms k 1 Fx\r\nx|ms k 1 Cx\r\nx|ms k 2000000\r\n{}",
        "x".repeat(2_000_000)
    );
    compare(requests.split('|').map(String::from));
}

/// Asks through both gateways at once, and returns the first line of each reply.
fn race(cluster: &Cluster, request: &str) -> Vec<String> {
    let clients = Vec::from_iter((0..8).map(|number| cluster.connect(number % 2)));
    thread::scope(|scope| {
        let ask = |mut client: Memcached| scope.spawn(move || client.first_line(request));
        let askers = Vec::from_iter(clients.into_iter().map(ask));
        askers.into_iter().map(|asker| asker.join().unwrap()).collect()
    })
}

#[test]
fn of_rival_clients_exactly_one_wins_a_lease_or_a_stale_value() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let count = |replies: &[String], line| replies.iter().filter(|reply| *reply == line).count();
    for key in 0..20 {
        let replies = race(&cluster, &format!("mg k{key} N3600\r\n"));
        assert_eq!([count(&replies, "HD W\r\n"), count(&replies, "HD Z\r\n")], [1, 7]);
        cluster.connect(0).expect(&format!("md k{key} I\r\n"), "HD\r\n");
        // The other gateway may lag, unless it is made to write.
        let replies = race(&cluster, &format!("mg k{key} T3600\r\n"));
        assert_eq!([count(&replies, "HD X W\r\n"), count(&replies, "HD Z X\r\n")], [1, 7]);
    }
}

#[test]
fn of_rival_touches_exactly_one_sees_the_old_time_to_live() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    for key in 0..20 {
        cluster.connect(0).expect(&format!("ms k{key} 0 T1000\r\n\r\n"), "HD\r\n");
        let replies = race(&cluster, &format!("mg k{key} t R2000 T5000\r\n"));
        let ttl = |reply: &String| reply[4..].split_whitespace().next().unwrap().parse::<u32>();
        let first = Vec::from_iter(replies.iter().filter(|reply| ttl(reply).unwrap() <= 1000));
        assert!(first.len() == 1 && first[0].ends_with(" W\r\n"), "{replies:?}");
    }
}

#[test]
fn no_lease_is_won_twice_or_forgotten_while_each_server_dies_in_turn() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let kill_each = || {
        let kill = |(index, server): (usize, &ServerEntry)| {
            signal(server.pid, Signal::SIGKILL);
            wait_until("it is dead", || is_gone(server.pid));
            let process = respawn(&server.command);
            wait_until("it is back", || cluster.http(index, "/ready").starts_with("HTTP/1.0 200"));
            process
        };
        Vec::from_iter(cluster.nodes.servers.iter().enumerate().map(kill))
    };
    thread::scope(|scope| {
        let (killer, mut won) = (scope.spawn(kill_each), Vec::new());
        for key in (0..).take_while(|_| !killer.is_finished()) {
            let replies = race(&cluster, &format!("mg k{key} N3600\r\n"));
            let count = |line| replies.iter().filter(|reply| reply.trim() == line).count();
            let (wins, unknown) = (count("HD W"), count("SERVER_ERROR timeout"));
            assert!(wins <= 1 && (wins + unknown > 0 || count("HD Z") == 0), "{replies:?}");
            won.extend((wins == 1).then_some(key));
        }
        let (_servers, mut client) = (killer.join().unwrap(), cluster.connect(0));
        won.iter().for_each(|key| client.expect(&format!("mg k{key} N3600\r\n"), "HD Z\r\n"));
        assert!(!won.is_empty());
    });
}

/// A `gat` that touched one value and returned another would leave the one returned immortal.
#[test]
fn gat_touches_the_very_value_that_it_returns_while_another_client_writes() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let (mut writer, mut client) = (cluster.connect(1), cluster.connect(0));
    client.expect("ms k 0\r\n\r\n", "HD\r\n");
    let writing = thread::spawn(move || {
        for _ in 0..300 {
            writer.expect("ms k 0\r\n\r\nms other 0\r\n\r\n", "HD\r\nHD\r\n");
            writer.expect("ms other 0\r\n\r\n", "HD\r\n");
        }
    });
    while !writing.is_finished() {
        let lines = client.until_no_op("gats 3600 k\r\nmg k c t\r\n");
        let version = lines[0].strip_prefix("VALUE k 0 0 ").expect(&lines[0]);
        assert_ne!(lines[3], format!("HD c{version} t-1"));
    }
    writing.join().unwrap();
}
