//! A server's process takes under three times its memory limit.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use oncue_rig::Process;
use oncue_testing::wait_until;

use crate::support::{Cluster, Memcached, kill, respawn, signal};

const LIMIT_MIB: u64 = 80;

pub(crate) fn resident_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kib = status.split_whitespace().skip_while(|&word| word != "RssAnon:").nth(1);
    kib.unwrap().parse::<u64>().unwrap() >> 10
}

fn limit_first_server(cluster: &Cluster, limit_mib: u64) -> Process {
    let server = &cluster.nodes.servers[0];
    kill(server.pid);
    let limit = format!("--memory-limit-mib={limit_mib}");
    let process = respawn(&[&server.command[..], &[limit]].concat());
    wait_until("it is ready", || cluster.http(0, "/ready").contains("200 OK"));
    process
}

/// Stores `mib` of values that have `bytes` each, and returns how many those are.
fn store(client: &mut Memcached, bytes: usize, mib: usize) -> usize {
    let (value, keys) = ("v".repeat(bytes), Vec::from_iter(0..(mib << 20) / (bytes + 50)));
    for some in keys.chunks((500_000 / bytes).min(500)) {
        let set = |key| format!("ms {bytes}-{key} {bytes}\r\n{value}\r\n");
        let sets = String::from_iter(some.iter().map(set));
        wait_until("they are stored", || client.until_no_op(&sets).iter().all(|it| it == "HD"));
    }
    keys.len()
}

#[test]
fn a_few_large_values_among_many_small_ones_do_not_keep_the_memory_of_their_sizes() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards=2"]);
    let small = limit_first_server(&cluster, LIMIT_MIB);
    let (mut client, pid) = (cluster.connect(0), small.pid());
    store(&mut client, 10, 8);
    for bytes in [14_000, 18_000, 22_000, 27_000, 90_000] {
        let doomed = (0..store(&mut client, bytes, 56)).filter(|key| key % 20 != 0);
        let deletes = Vec::from_iter(doomed.map(|key| format!("md {bytes}-{key}\r\n")));
        deletes.chunks(100).for_each(|it| drop(client.until_no_op(&it.concat())));
        assert!(resident_mib(pid) < 3 * LIMIT_MIB, "{} after {bytes}", resident_mib(pid));
    }
    client.expect("mg 14000-0 v\r\n", &format!("VA 14000\r\n{}\r\n", "v".repeat(14_000)));
}

#[test]
fn the_log_for_a_paused_follower_does_not_fill_a_small_server() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let (small, paused) = (limit_first_server(&cluster, LIMIT_MIB), &cluster.nodes.servers[2]);
    signal(paused.pid, SIGSTOP);
    let mut client = cluster.connect(0);
    (0..6).for_each(|_| _ = store(&mut client, 32_000, 64));
    let taken_mib = resident_mib(small.pid());
    signal(paused.pid, SIGCONT);
    assert!(taken_mib < 3 * LIMIT_MIB, "{taken_mib}");
}

#[test]
#[ignore = "known bug: a-small-server-passes-three-times-its-limit"]
fn a_server_with_a_tiny_limit_takes_under_three_times_that() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let (tiny, mut client) = (limit_first_server(&cluster, 8), cluster.connect(0));
    (0..6).for_each(|_| _ = store(&mut client, 32_000, 6));
    assert!(resident_mib(tiny.pid()) < 3 * 8, "{}", resident_mib(tiny.pid()));
}
