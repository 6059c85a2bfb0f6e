//! A map that is made before its servers' names have addresses.

use std::fs;
use std::process::Command;

use oncue_rig::Launch;
use oncue_testing::{Need, free_address, require, wait_until};

use crate::support::{Memcached, ONCUE, oncue, printed, run_with_map};

const INSIDE_VARIABLE: &str = "ONCUE_TEST_HAS_OWN_HOSTS";

/// Runs this test again where only loopback has a route, and the names are those in the file that
/// this gives, unless this is that run.
fn own_hosts_file() -> Option<String> {
    std::env::var(INSIDE_VARIABLE).ok().or_else(|| {
        let hosts = tempfile::NamedTempFile::new().unwrap();
        let script = r#"ip link set lo up && mount --bind "$0" /etc/hosts && exec "$@""#;
        let mut again = Command::new("unshare");
        again.args(["--net", "--mount", "sh", "-c", script]).arg(hosts.path());
        again.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().unwrap());
        let report = printed(again.env(INSIDE_VARIABLE, hosts.path()).output().unwrap());
        assert!(report.contains(" 1 passed"), "{report}");
        None
    })
}

fn serve_beside_a_name_without_an_address(ip: &str) {
    let Some(hosts) = require(Need::Shaping).then(own_hosts_file).flatten() else { return };
    let publish = |first: usize| {
        let lines = (first..4).map(|number| format!("{ip} n{number}.test\n"));
        fs::write(&hosts, String::from_iter(lines)).unwrap();
    };
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name).to_str().unwrap().to_owned();
    let map = path("map.toml");
    let start = |name: &str, words: &str| {
        let launch = Launch::new(ONCUE).args(words.split(' ')).args(["--map", &map]);
        launch.log_to(path(&format!("{name}.log"))).spawn().unwrap()
    };
    let serve = |number: usize| {
        let (name, http) = (format!("s{number}"), free_address());
        start(&name, &format!("serve --name {name} --data-dir {} --http {http}", path(&name)))
    };
    let status = || String::from_utf8(run_with_map("cluster status", &map).stdout).unwrap();
    let advice = "s0: its name n0.test has no address";

    printed(oncue(&["secret", "new", &path("secret")]));
    let servers = [0, 1, 2, 3].map(|number| format!("s{number}=n{number}.test:740{number}"));
    let words = ["config", "map", &map, "--shards=4"].into_iter();
    printed(oncue(&Vec::from_iter(words.chain(servers.iter().map(String::as_str)))));
    let listen = free_address();
    let _gateway = start("gateway", &format!("gateway --listen {listen} --timeout-ms 5000"));
    let mut client = Memcached::connect(listen);

    publish(1);
    let _others = [1, 2, 3].map(serve);
    wait_until("only s0 is silent", || {
        let said = status();
        said.contains(advice) && said.lines().filter(|it| it.ends_with("silent")).count() == 1
    });

    publish(0);
    let mut first = serve(0);
    printed(run_with_map("cluster found", &map));
    wait_until("the gateway writes", || client.first_line("set a 0 0 1\r\n1\r\n") == "STORED\r\n");

    first.kill();
    publish(1);
    wait_until("a new client reads", || run_with_map("get a", &map).stdout.starts_with(b"1"));
    for name in ["s1", "s2", "s3", "gateway"] {
        let log = fs::read_to_string(path(&format!("{name}.log"))).unwrap();
        assert!(!log.contains("to=0.0.0.") && !log.contains("0.0.0.1:7400"), "{log}");
    }
}

#[test]
fn a_server_without_an_address_is_silent_where_there_is_no_default_route() {
    serve_beside_a_name_without_an_address("127.0.0.1");
}

#[test]
fn a_server_without_an_address_is_silent_on_ipv6() {
    if require(Need::Ipv6) {
        serve_beside_a_name_without_an_address("::1");
    }
}
