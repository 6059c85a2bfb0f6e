//! Names in a real DNS server, which the test asks through the system's resolver.

use std::fs;
use std::process::Command;
use std::time::Duration;

use oncue::Host;
use oncue_names::{Names, Shards};
use oncue_rig::Launch;
use oncue_testing::{Need, require};

use crate::{Load, caller, leaf_at, wait_until_called, wait_until_found};

const INSIDE_VARIABLE: &str = "ONCUE_TEST_HAS_OWN_RESOLVER";

/// Runs this test again in namespaces where the resolver asks loopback, unless this is that run.
fn is_inside() -> bool {
    if std::env::var_os(INSIDE_VARIABLE).is_some() {
        return true;
    }
    let settings = tempfile::NamedTempFile::new().unwrap();
    fs::write(&settings, "nameserver 127.0.0.1\n").unwrap();
    let script = r#"ip link set lo up && mount --bind "$0" /etc/resolv.conf && exec "$@""#;
    let mut again = Command::new("unshare");
    again.args(["--net", "--mount", "sh", "-c", script]).arg(settings.path());
    again.arg(std::env::current_exe().unwrap()).arg(std::thread::current().name().unwrap());
    assert!(again.env(INSIDE_VARIABLE, "1").status().unwrap().success());
    false
}

#[test]
fn a_dns_name_of_many_addresses_is_followed_and_outlasts_its_server() {
    if !require(Need::Dns) || !is_inside() {
        return;
    }
    let serve = |leaves: &[Host]| {
        let record = |host: &Host| format!("--host-record=leaf.shop.test,{}", host.address().ip());
        let flags = ["--no-daemon", "--no-resolv", "--no-hosts", "--local=/test/", "--conf-file="];
        let launch = Launch::new("dnsmasq").args(flags).args(leaves.iter().map(record));
        launch.log_to("/dev/null").spawn().unwrap()
    };
    let start = |number| leaf_at(&format!("127.0.1.{number}:7400"), Shards::stateless());
    // So many addresses do not fit in one datagram of DNS.
    let mut leaves = Vec::from_iter((1..=100).map(start));
    let (mut server, (_caller, client)) = (serve(&leaves), caller());
    let hosts = Names::dns("{service}.shop.test:7400").find("leaf", &client).unwrap();
    wait_until_found(&hosts, &leaves);
    let load = Load::start(&client, &hosts);

    server.kill();
    leaves.swap_remove(0);
    std::thread::sleep(Duration::from_secs(2));
    server = serve(&[]);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(hosts.addresses().len(), 100);

    server.kill();
    let successors = Vec::from_iter((101..=103).map(start));
    let _server = serve(&successors);
    successors.iter().for_each(wait_until_called);
    wait_until_found(&hosts, &successors);
    load.wait_for_more_pages();
    drop(leaves);
    load.finish();
}
