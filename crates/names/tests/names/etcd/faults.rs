//! An etcd that is restored or compacted, loses a member, or stops taking a login.

use std::fs;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use oncue_names::{Hosts, Names};
use oncue_testing::wait_until;

use super::sharing::{announce, wait_for_ports};
use super::{Etcd, own_address};
use crate::caller;

impl Etcd {
    pub(super) fn save_snapshot(&self, login: &str) {
        let at = self.folder.path().display();
        assert!(self.control(&format!("snapshot save {at}/snapshot --user={login}")));
    }

    pub(super) fn restore_snapshot(&mut self) {
        self.process.kill();
        fs::remove_dir_all(self.folder.path().join("etcd")).unwrap();
        let at = self.folder.path().display();
        assert!(self.control(&format!("snapshot restore {at}/snapshot --data-dir {at}/etcd")));
        self.process.restart().unwrap();
    }
}

/// The snapshot has the withdrawn key, on a lease of a process that still runs.
#[test]
fn a_restored_etcd_gets_back_later_announcements_and_later_withdrawals() {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), names) = (caller(), etcd.names());
    let [_kept, withdrawn] = [1, 2].map(|port| announce(&names, "a", port));
    let hosts = etcd.names().find("a", &client).unwrap();
    etcd.save_snapshot("");
    drop(withdrawn);
    let _added = announce(&names, "a", 3);
    wait_for_ports(&hosts, &[1, 3]);

    etcd.restore_snapshot();
    let _later = announce(&etcd.names(), "a", 4);
    wait_until("the caller follows it", || hosts.addresses().iter().any(|it| it.port() == 4));
    wait_until("etcd has just the keys that are announced", || {
        sleep(Duration::from_millis(500));
        let keys = String::from_utf8(etcd.etcdctl("get --prefix --keys-only /").stdout).unwrap();
        keys.split_whitespace().filter_map(|key| key.rsplit([':', '/']).next()).eq(["1", "3", "4"])
    });
}

/// Each member is frozen in its turn, so that of every caller and host is, and the leader too.
#[test]
fn names_go_on_past_frozen_and_killed_members_and_compactions() {
    let ips = [(); 3].map(|()| own_address());
    let peers = ips.map(|ip| format!("{ip}=http://{ip}:7380")).join(",");
    let members = ips.map(|ip| {
        Etcd::start_at(ip, &[&format!("--name={ip}"), &format!("--initial-cluster={peers}")])
    });
    let Some(mut members) = Option::<Vec<_>>::from_iter(members) else { return };
    members.iter().for_each(|it| wait_until("etcd is up", || it.control("get /")));
    let path = members[0].folder.path().join("names.toml");
    let urls = Vec::from_iter(members.iter().map(|it| &it.url));
    fs::write(&path, format!("[etcd]\nendpoints = {urls:?}\nkey = '/m'")).unwrap();
    let ((_caller, client), names) = (caller(), Names::open(&path).unwrap());
    let found = [(); 6].map(|()| Names::open(&path).unwrap().find("a", &client).unwrap());

    let mut _announcement = announce(&names, "a", 9);
    for port in 1..=4 {
        let (struck, other) = (usize::from(port % 3), usize::from((port + 1) % 3));
        if port < 4 {
            members[struck].process.pause()
        } else {
            members[struck].process.kill()
        }
        _announcement = announce(&names, "a", port);
        wait_until("etcd is compacted past that change", || {
            let answer = members[other].etcdctl("put /other value --write-out fields").stdout;
            let answer = String::from_utf8(answer).unwrap();
            let revision = answer.lines().find_map(|line| line.strip_prefix("\"Revision\" : "));
            revision.is_some_and(|it| members[other].control(&format!("compact {it}")))
        });
        found.iter().for_each(|hosts| wait_for_ports(hosts, &[port]));
        if port < 4 {
            members[struck].process.resume();
        }
    }
}

#[test]
fn a_service_is_followed_after_the_token_of_the_watch_has_expired() {
    let Some(etcd) = Etcd::start_at(own_address(), &["--auth-token-ttl=2"]) else { return };
    wait_until("etcd is up", || etcd.control("get /"));
    let ((_caller, client), names) = (caller(), etcd.names_with_login());
    let early = names.find("open", &client).unwrap();
    sleep(Duration::from_secs(4));
    let late = names.find("open", &client).unwrap();
    for _ in 0..100 {
        let advice = early.any().unwrap_err().to_string();
        assert!(!advice.contains("cannot use etcd"), "{advice}");
        sleep(Duration::from_millis(10));
    }
    let _kept = announce(&names, "open", 1);
    [early, late].iter().for_each(|hosts| wait_for_ports(hosts, &[1]));
}

#[test]
fn a_refused_service_costs_no_login_and_holds_up_no_withdrawal() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), names) = (caller(), etcd.names_with_login());
    let hosts = names.find("open", &client).unwrap();
    let [_kept, withdrawn] = [1, 2].map(|port| announce(&names, "open", port));
    wait_for_ports(&hosts, &[1, 2]);
    drop(announce(&names, "closed", 1));
    drop(withdrawn);
    wait_for_ports(&hosts, &[1]);
    assert_eq!(etcd.calls("Authenticate"), 1.0);
}

/// Its log starts anew, so it would wait to reach the place that the old token names.
#[test]
fn a_restored_etcd_gets_a_new_login() {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    (0..100).for_each(|_| assert!(etcd.control("put /other value")));
    let ((_caller, client), names) = (caller(), etcd.names_with_login());
    let hosts = names.find("open", &client).unwrap();
    etcd.save_snapshot("root:r");
    etcd.restore_snapshot();
    let _kept = announce(&names, "open", 1);
    wait_for_ports(&hosts, &[1]);
}

/// Such an etcd is open to anyone, and takes any token.
fn check_that_it_is_refused_without_its_users(mut etcd: Etcd, hosts: &Hosts) {
    etcd.process.kill();
    fs::remove_dir_all(etcd.folder.path().join("etcd")).unwrap();
    etcd.process.restart().unwrap();
    wait_until("the caller refuses it", || {
        hosts.any().unwrap_err().to_string().contains("etcdctl auth enable")
    });
}

#[test]
fn an_etcd_that_has_lost_its_users_is_refused() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), names) = (caller(), etcd.names_with_login());
    check_that_it_is_refused_without_its_users(etcd, &names.find("open", &client).unwrap());
}

#[test]
fn a_jwt_outlasts_a_restart_of_etcd_but_not_the_loss_of_its_users() {
    let key = tempfile::NamedTempFile::new().unwrap();
    fs::write(&key, "a key").unwrap();
    let flag = format!("--auth-token=jwt,sign-method=HS256,priv-key={}", key.path().display());
    let Some(mut etcd) = Etcd::start_at(own_address(), &[&flag]) else { return };
    wait_until("etcd is up", || etcd.control("get /"));
    let ((_caller, client), names) = (caller(), etcd.names_with_login());
    let hosts = names.find("open", &client).unwrap();
    etcd.process.restart().unwrap();
    wait_until("etcd listens", || TcpStream::connect(&etcd.url["http://".len()..]).is_ok());
    let answered = |method| {
        etcd.count(&format!(r#"grpc_server_handled_total{{grpc_code="OK",grpc_method="{method}""#))
    };
    wait_until("the caller is back", || answered("Range") > 0.0);
    assert_eq!(answered("Authenticate"), 0.0);
    check_that_it_is_refused_without_its_users(etcd, &hosts);
}

/// A recent etcd answers no probe on a stream that waits for a revision which does not exist yet.
/// 3.4.23 and 3.5.16 still do.
#[test]
fn a_caller_keeps_its_watch_on_an_etcd_that_nobody_writes_to() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (_caller, client) = caller();
    let _hosts = etcd.names().find("a", &client).unwrap();
    sleep(Duration::from_secs(7));
    assert_eq!(etcd.calls("Watch"), 1.0);
}
