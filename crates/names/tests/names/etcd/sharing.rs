//! What follows from a process having one lease and one watch for all its services.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Output};
use std::time::Duration;

use oncue_names::{Announcement, Hosts, Names, Shards};
use oncue_testing::wait_until;

use super::Etcd;
use crate::caller;

impl Etcd {
    pub(super) fn start_and_wait() -> Option<Self> {
        let etcd = Self::start()?;
        wait_until("etcd is up", || etcd.control("get /"));
        Some(etcd)
    }

    pub(super) fn control(&self, words: &str) -> bool {
        self.etcdctl(words).status.success()
    }

    pub(super) fn etcdctl(&self, words: &str) -> Output {
        let mut command = Command::new("etcdctl");
        command.args(["--endpoints", &self.url]).args(words.split(' ')).env("ETCDCTL_API", "3");
        command.output().unwrap()
    }

    /// Turns logins on, for a user who has only the service `open`.
    pub(super) fn names_with_login(&self) -> Names {
        for words in [
            "user add root:r",
            "user grant-role root root",
            "user add u:p",
            "role add u",
            "user grant-role u u",
            "role grant-permission u readwrite --prefix /m/services/open/",
            "auth enable",
        ] {
            assert!(self.control(words), "{words}");
        }
        let [password, path] = ["password", "names.toml"].map(|name| self.folder.path().join(name));
        oncue_files::create(&password).unwrap().write_all(b"p").unwrap();
        let login = format!("user = 'u'\npassword_file = {password:?}");
        let table = format!("[etcd]\nendpoints = ['{}']\nkey = '/m'\n{login}", self.url);
        std::fs::write(&path, table).unwrap();
        Names::open(path).unwrap()
    }

    /// The sum of etcd's own metrics whose lines start so.
    pub(super) fn count(&self, start: &str) -> f64 {
        let mut stream = TcpStream::connect(&self.url["http://".len()..]).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let mut page = String::new();
        stream.read_to_string(&mut page).unwrap();
        let lines = page.lines().filter(|line| line.starts_with(start));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    pub(super) fn calls(&self, method: &str) -> f64 {
        self.count(&format!("grpc_server_started_total{{grpc_method=\"{method}\""))
    }
}

fn address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

pub(super) fn announce(names: &Names, service: &str, port: u16) -> Announcement {
    names.announce(service, address(port), Shards::stateless()).unwrap()
}

#[track_caller]
pub(super) fn wait_for_ports(hosts: &Hosts, ports: &[u16]) {
    let expected = Vec::from_iter(ports.iter().copied().map(address));
    wait_until("the caller knows just those hosts", || hosts.addresses() == expected);
}

#[test]
fn a_process_has_one_lease_and_one_watch_and_reads_nothing_while_idle() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), names) = (caller(), etcd.names());
    let found = ["a", "b", "c"].map(|service| names.find(service, &client).unwrap());
    let _kept = ["a", "b", "c"].map(|service| announce(&names, service, 1));
    found.iter().for_each(|hosts| wait_for_ports(hosts, &[1]));
    wait_until("two renewals pass without a read", || {
        let before = etcd.calls("Range");
        std::thread::sleep(Duration::from_secs(6));
        etcd.calls("Range") == before
    });
    assert_eq!(etcd.count("etcd_debugging_lease_granted_total"), 1.0);
    assert_eq!(etcd.count("etcd_debugging_mvcc_watch_stream_total"), 1.0);
}

#[test]
fn a_withdrawal_that_etcd_missed_is_made_later_though_the_lease_lives_on() {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), names) = (caller(), etcd.names());
    let [_kept, withdrawn] = [1, 2].map(|port| announce(&names, "a", port));
    let hosts = etcd.names().find("a", &client).unwrap();
    wait_for_ports(&hosts, &[1, 2]);
    etcd.process.kill();
    drop(withdrawn);
    etcd.process.restart().unwrap();
    wait_for_ports(&hosts, &[1]);
}

#[test]
fn an_announcement_comes_back_when_a_later_one_of_its_process_is_dropped() {
    let Some(etcd) = Etcd::start_with_two_shards("a") else { return };
    let ((_caller, client), names) = (caller(), etcd.names());
    let announce = |shard| names.announce("a", address(1), Shards::of(2, [shard])).unwrap();
    let ([_earlier, later], hosts) = ([0, 1].map(announce), names.find("a", &client).unwrap());
    let served = || [0, 1].map(|shard| hosts.shard(shard, 2).is_ok());
    wait_until("the later one counts", || served() == [false, true]);
    drop(later);
    wait_until("the earlier one counts", || served() == [true, false]);
}

#[test]
fn a_service_that_etcd_refuses_holds_up_no_other_and_a_silence_costs_no_login() {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), names) = (caller(), etcd.names_with_login());

    etcd.process.pause();
    let (hosts, _first) = (names.find("open", &client).unwrap(), announce(&names, "open", 1));
    etcd.process.resume();
    wait_for_ports(&hosts, &[1]);
    assert_eq!(etcd.calls("Authenticate"), 1.0);

    let (refused, _refused) = (names.find("shut", &client).unwrap(), announce(&names, "shut", 1));
    assert!(refused.any().unwrap_err().to_string().contains("permission denied"));
    etcd.process.kill();
    let _second = announce(&names, "open", 2);
    etcd.process.restart().unwrap();
    wait_for_ports(&hosts, &[1, 2]);
}
