//! The gateway, as memcached's clients see it.

use std::process::Command;

use nix::sys::signal::Signal;
use oncue_rig::{Launch, Scratch};
use oncue_testing::{Need, PYTHON, PYTHON_PATH, free_address, require, wait_until};

use crate::support::{Cluster, Memcached, ONCUE, is_gone, kill, printed, signal};

fn with_cluster(test: impl FnOnce(&Cluster)) {
    let folder = Scratch::new().unwrap();
    test(&Cluster::start(folder.path(), &[]));
}

fn run_against_gateway(command: &[&str]) -> String {
    let mut output = String::new();
    with_cluster(|cluster| {
        let address = cluster.nodes.gateways[0].memcached;
        let target =
            ["-h".into(), address.ip().to_string(), "-p".into(), address.port().to_string()];
        output =
            printed(Command::new(command[0]).args(&command[1..]).args(target).output().unwrap());
    });
    output
}

#[test]
fn memccapable_passes() {
    if require(Need::Memccapable) {
        for protocol in ["-a", "-b"] {
            let report = run_against_gateway(&["memccapable", protocol, "-t", "60"]);
            assert!(report.contains("All tests passed"), "{report}");
        }
    }
}

#[test]
fn pymemcache_works() {
    if require(Need::Pymemcache) {
        run_against_gateway(&[PYTHON, "-c", include_str!("pymemcache_client.py")]);
    }
}

#[test]
fn meta_memcache_works() {
    if require(Need::MetaMemcache) {
        let path = format!("PYTHONPATH={PYTHON_PATH}");
        run_against_gateway(&["env", &path, PYTHON, "-c", include_str!("meta_memcache_client.py")]);
    }
}

#[test]
fn a_pipeline_behaves_as_if_each_request_had_waited() {
    with_cluster(|cluster| {
        let (mut requests, mut replies) =
            ("set n 0 0 1 noreply\r\n0\r\n".to_string(), String::new());
        for count in 1..=400 {
            requests += "incr n 1\r\n";
            replies += &format!("{count}\r\n");
        }
        for round in 10..60 {
            requests += &format!("set k 0 0 1 noreply\r\nx\r\nset k 0 0 2 noreply\r\n{round}\r\n");
            requests += "get k k\r\nget missing\r\nnonsense\r\ndelete k\r\nget k\r\n";
            replies += &format!("VALUE k 0 2\r\n{round}\r\n").repeat(2);
            replies += "END\r\nEND\r\nERROR\r\nDELETED\r\nEND\r\n";
        }
        cluster.connect(0).expect(&requests, &replies);
    });
}

#[test]
fn gets_of_many_keys_and_of_the_largest_value() {
    with_cluster(|cluster| {
        let mut client = cluster.connect(0);
        for count in [300, 2500] {
            let (get_all, values) = client.fill(count);
            client.expect(&get_all, &values);
        }
        let (length, value) = (1 << 20, "v".repeat(1 << 20));
        client.expect(
            &format!("set big 0 0 {length}\r\n{value}\r\nset big 0 0 {}\r\n{value}!\r\nget big\r\n", length + 1),
            &format!("STORED\r\nSERVER_ERROR object too large for cache\r\nVALUE big 0 {length}\r\n{value}\r\nEND\r\n"),
        );
    });
}

#[test]
fn a_dead_shard_is_an_error_and_never_a_miss() {
    with_cluster(|cluster| {
        let mut client = cluster.connect(0);
        let (get_all, values) = client.fill(30);
        let kill = |server: usize| {
            let pid = cluster.nodes.servers[server].pid;
            signal(pid, Signal::SIGKILL);
            wait_until("it is dead", || is_gone(pid));
        };
        kill(0);
        client.expect(&get_all, &values);
        kill(1);
        kill(2);
        for request in [&*get_all, "delete k0\r\n"] {
            let line = client.until_no_op(request).remove(0);
            assert!(matches!(line.trim(), "SERVER_ERROR busy" | "SERVER_ERROR timeout"), "{line}");
        }
        assert!(client.first_line("version\r\n").starts_with("VERSION "));
        assert_eq!(client.first_line(&get_all), "", "some clients take its error for a miss");
    });
}

#[test]
fn a_flag_or_the_environment_keeps_the_error_of_a_lone_get() {
    with_cluster(|cluster| {
        let gateways = [
            ("ONCUE_FAILED_READS=reply", None, true),
            ("ONCUE_FAILED_READS=close", Some("--failed-reads=reply"), true),
            ("ONCUE_FAILED_READS=reply", Some("--failed-reads=close"), false),
        ];
        let gateways = gateways.map(|(variable, flag, has_error)| {
            let (address, launch) = (free_address(), Launch::new("env").args([variable, ONCUE]));
            let launch = launch.args(["gateway", "--map", &cluster.map]).args(flag);
            let gateway = launch.args([format!("--listen={address}")]).spawn().unwrap();
            (gateway, Memcached::connect(address), has_error)
        });
        cluster.nodes.servers.iter().for_each(|server| kill(server.pid));
        for (_gateway, mut client, has_error) in gateways {
            let line = client.first_line("get k\r\n");
            assert!(if has_error { line.starts_with("SERVER_ERROR ") } else { line.is_empty() });
        }
    });
}

#[test]
fn a_reply_does_not_wait_for_a_later_request() {
    with_cluster(|cluster| {
        let signal_servers =
            |with| cluster.nodes.servers.iter().for_each(|server| signal(server.pid, with));
        let mut client = cluster.connect(0);
        signal_servers(Signal::SIGSTOP);
        // Were the first reply held, it would come only with the second's timeout.
        assert!(client.first_line("version\r\nget k\r\n").starts_with("VERSION "));
        signal_servers(Signal::SIGCONT);
        client.expect("", "END\r\n");
    });
}
