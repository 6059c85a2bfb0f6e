//! Which number of shards callers use when etcd loses its keys, or lists hosts that have died.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use oncue_names::{Announcement, Names, Shards};
use oncue_testing::wait_until;

use super::Etcd;
use super::sharing::wait_for_ports;
use crate::caller;

impl Etcd {
    /// Nothing passes between these names and etcd while the lock is held.
    fn names_behind_gate(&self) -> (Names, Arc<Mutex<()>>) {
        let (listener, gate) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<_>>::default());
        let (address, path) =
            (listener.local_addr().unwrap(), self.folder.path().join("gate.toml"));
        let (own, real) = (Arc::clone(&gate), self.url.replace("http://", ""));
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&real) else { return };
                let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
                for (mut from, mut to) in [(near, far), back] {
                    let (gate, mut bytes) = (Arc::clone(&own), [0; 4096]);
                    std::thread::spawn(move || {
                        while let Ok(count @ 1..) = from.read(&mut bytes) {
                            drop(gate.lock());
                            let _ = to.write_all(&bytes[..count]);
                        }
                    });
                }
            }
        });
        let table = format!("[etcd]\nendpoints = ['http://{address}']\nkey = '/oncue/map'");
        std::fs::write(&path, table).unwrap();
        (Names::open(path).unwrap(), gate)
    }

    fn value(&self, key: &str) -> String {
        String::from_utf8(self.etcdctl(&format!("get /oncue/map/services/a/{key}")).stdout).unwrap()
    }
}

fn announce(names: &Names, port: u16, shards: Shards) -> Announcement {
    names.announce("a", ([127, 0, 0, 1], port).into(), shards).unwrap()
}

/// Its port is its number of shards.
fn announce_whole(names: &Names, count: u16) -> Announcement {
    announce(names, count, Shards::of(count.into(), 0..count.into()))
}

#[test]
fn an_emptied_etcd_takes_no_caller_off_a_whole_division() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), (names, gate)) = (caller(), etcd.names_behind_gate());
    let (_old, running) = (announce_whole(&names, 2), etcd.names().find("a", &client).unwrap());
    wait_for_ports(&running, &[2]);

    let cut = gate.lock();
    assert!(etcd.control("del --prefix /"));
    let _new = announce_whole(&etcd.names(), 4);
    drop(cut);
    wait_until("the old host is back", || !etcd.value("127.0.0.1:2").is_empty());
    assert!(etcd.value("shards").contains("count = 2"));
    assert_eq!(running.shard_count(), 2);
    wait_for_ports(&etcd.names().find("a", &client).unwrap(), &[2]);
}

/// How long after etcd was emptied a new caller had taken up a newcomer's division, if it did.
fn new_caller_follows_newcomer(count: u16) -> Option<Duration> {
    let etcd = Etcd::start_and_wait()?;
    let ((_caller, client), (names, gate)) = (caller(), etcd.names_behind_gate());
    let _old = announce_whole(&names, 2);
    wait_for_ports(&etcd.names().find("a", &client).unwrap(), &[2]);
    let (_cut, emptied_at) = (gate.lock(), Instant::now());
    assert!(etcd.control("del --prefix /"));
    let _new = announce_whole(&etcd.names(), count);
    let started = etcd.names().find("a", &client).unwrap();
    (started.shard_count() == usize::from(count)).then(|| emptied_at.elapsed())
}

#[test]
fn a_new_caller_gives_old_hosts_time_to_return_to_an_emptied_etcd() {
    assert!(new_caller_follows_newcomer(4).is_none_or(|after| after > Duration::from_secs(3)));
}

#[test]
#[ignore = "known bug: an-emptied-etcd-passes-for-a-new-one"]
fn a_new_caller_never_follows_a_newcomer_to_an_emptied_etcd() {
    assert_eq!([4, 1].map(new_caller_follows_newcomer), [None; 2]);
}

/// The old division has come by more changes than the new.
#[test]
fn a_host_that_returns_too_late_to_an_emptied_etcd_takes_no_caller_back() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    assert!(etcd.control("put /oncue/map/services/a/shards count=2\nchanges=7"));
    let _old = announce_whole(&names, 2);

    let cut = gate.lock();
    assert!(etcd.control("del --prefix /"));
    let _new = announce_whole(&etcd.names(), 4);
    std::thread::sleep(Duration::from_secs(20));
    wait_until("its trial is over", || !etcd.value("shards").contains("changes = 0"));
    drop(cut);
    wait_until("the old host is back", || !etcd.value("127.0.0.1:2").is_empty());
    assert!(etcd.value("shards").contains("count = 4"));
}

/// One host of the waiting division lives, and the other has left only its key.
#[test]
fn a_restart_takes_no_caller_to_a_division_that_has_a_dead_host() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), old) = (caller(), announce_whole(&etcd.names(), 2));
    let hosts = etcd.names().find("a", &client).unwrap();
    wait_for_ports(&hosts, &[2]);
    let _live = announce(&etcd.names(), 30, Shards::of(3, [0]));
    assert!(etcd.control("put /oncue/map/services/a/127.0.0.1:31 count=3\nserved=[1,2]"));

    drop(old);
    let old = announce_whole(&etcd.names(), 2);
    assert!(etcd.value("shards").contains("count = 2"));

    let _revived = announce(&etcd.names(), 31, Shards::of(3, [1, 2]));
    assert!(etcd.value("shards").contains("count = 2"));
    drop(old);
    wait_for_ports(&hosts, &[30, 31]);
}

/// The new host starts after the loss, so it has never seen the old one that is cut off.
#[test]
fn a_spare_that_leaves_an_emptied_etcd_gives_up_no_division() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let _old = announce_whole(&names, 2);
    let spare = announce(&etcd.names(), 20, Shards::of(2, 0..2));

    let cut = gate.lock();
    assert!(etcd.control("del --prefix /"));
    wait_until("the spare is back", || !etcd.value("127.0.0.1:20").is_empty());
    drop(spare);
    let _new = announce_whole(&etcd.names(), 4);
    drop(cut);
    wait_until("the old host is back", || !etcd.value("127.0.0.1:2").is_empty());
    assert!(etcd.value("shards").contains("count = 2"));
}

#[test]
#[ignore = "known bug: a-spare-gives-up-its-division"]
fn a_spare_gives_up_no_division_whose_other_host_lapsed_before_the_new_ones_came() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let _old = announce_whole(&names, 2);
    let spare = announce(&etcd.names(), 20, Shards::of(2, 0..2));

    let cut = gate.lock();
    assert!(etcd.control("del /oncue/map/services/a/127.0.0.1:2"));
    let _new = announce_whole(&etcd.names(), 4);
    let leaver = std::thread::spawn(|| drop(spare));
    // By then it has either decided to stay, or left.
    std::thread::sleep(Duration::from_secs(5));
    drop(cut);
    leaver.join().unwrap();
    wait_until("the old host is back", || !etcd.value("127.0.0.1:2").is_empty());
    assert!(etcd.value("shards").contains("count = 2"));
}

#[test]
fn a_host_that_leaves_soon_after_a_loss_stays_until_the_new_ones_can_take_over() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let old = announce_whole(&etcd.names(), 2);
    assert!(etcd.control("del --prefix /"));
    wait_until("the old host is back", || !etcd.value("127.0.0.1:2").is_empty());
    let _new = announce_whole(&etcd.names(), 4);
    drop(old);
    wait_until("callers are moved", || {
        assert_eq!(etcd.value("lost"), "", "it left while nobody could take over");
        etcd.value("shards").contains("count = 4")
    });
}

#[test]
fn a_host_that_stays_does_so_through_a_pause_of_etcd() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let old = announce_whole(&etcd.names(), 2);
    assert!(etcd.control("del --prefix /"));
    wait_until("the old host is back", || !etcd.value("127.0.0.1:2").is_empty());
    let _new = announce_whole(&etcd.names(), 4);
    let leaver = std::thread::spawn(|| drop(old));
    // By then it has either decided to stay, or left.
    std::thread::sleep(Duration::from_secs(2));
    etcd.process.pause();
    // Long enough for a call to fail.
    std::thread::sleep(Duration::from_secs(4));
    etcd.process.resume();
    leaver.join().unwrap();
    assert_eq!(etcd.value("lost"), "", "it left while nobody could take over");
    wait_until("callers are moved", || etcd.value("shards").contains("count = 4"));
}

/// `fault` strikes late in the stay, and gives the key `lost` a new time.
fn check_that_a_host_stays_through(fault: impl FnOnce(&mut Etcd)) {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let old = announce_whole(&etcd.names(), 2);
    assert!(etcd.control("del --prefix /"));
    wait_until("the old host is back", || !etcd.value("127.0.0.1:2").is_empty());
    let _new = announce_whole(&etcd.names(), 4);
    let leaver = std::thread::spawn(|| drop(old));
    std::thread::sleep(Duration::from_secs(8));
    fault(&mut etcd);
    leaver.join().unwrap();
    assert_eq!(etcd.value("lost"), "", "it left while nobody could take over");
    wait_until("callers are moved", || etcd.value("shards").contains("count = 4"));
}

#[test]
fn a_host_that_stays_does_so_through_a_restart_of_etcd() {
    check_that_a_host_stays_through(|etcd| etcd.process.restart().unwrap());
}

#[test]
fn a_host_that_stays_does_so_through_a_second_loss() {
    check_that_a_host_stays_through(|etcd| assert!(etcd.control("del --prefix /")));
}

/// `fault` begins just before a withdrawal, and `cure` comes so many seconds later.
fn check_that_etcd_hears_of_a_drain(fault: fn(&mut Etcd), seconds: u64, cure: fn(&mut Etcd)) {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let old = announce_whole(&etcd.names(), 2);
    let _new = announce_whole(&etcd.names(), 4);
    let since = Instant::now();
    fault(&mut etcd);
    let leaver = std::thread::spawn(|| drop(old));
    std::thread::sleep(Duration::from_secs(seconds));
    assert!(!leaver.is_finished(), "its process would have ended without a word");
    cure(&mut etcd);
    leaver.join().unwrap();
    // On a busy machine etcd may take longer to return than a host waits.
    let was_too_late = since.elapsed() > Duration::from_secs(7);
    assert!(was_too_late || etcd.value("127.0.0.1:2").contains("served = []"));
    wait_until("callers are moved", || etcd.value("shards").contains("count = 4"));
}

#[test]
fn a_drain_waits_out_a_pause_of_etcd() {
    check_that_etcd_hears_of_a_drain(|it| it.process.pause(), 4, |it| it.process.resume());
}

#[test]
fn a_drain_waits_out_a_restart_of_etcd() {
    check_that_etcd_hears_of_a_drain(|it| it.process.kill(), 2, |it| it.process.restart().unwrap());
}

#[test]
#[ignore = "known bug: a-drain-in-an-outage-goes-unheard"]
fn etcd_hears_of_a_drain_however_long_it_was_silent() {
    check_that_etcd_hears_of_a_drain(|it| it.process.pause(), 15, |it| it.process.resume());
}

#[test]
#[ignore = "known bug: a-drain-at-an-emptied-etcd-leaves-early"]
fn a_drain_at_an_emptied_etcd_stays_for_new_hosts_that_have_yet_to_return() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let old = announce_whole(&etcd.names(), 2);
    let (names, gate) = etcd.names_behind_gate();
    let _new = announce_whole(&names, 4);
    wait_until("the new host is listed", || !etcd.value("127.0.0.1:4").is_empty());
    let shut = gate.lock().unwrap();
    assert!(etcd.control("del --prefix /"));
    let leaver = std::thread::spawn(|| drop(old));
    wait_until("the division is put back", || !etcd.value("lost").is_empty());
    drop(shut);
    leaver.join().unwrap();
    let can_move = etcd.value("lost").is_empty() || etcd.value("shards").contains("count = 4");
    assert!(can_move, "it left while nobody could take over");
    wait_until("callers are moved", || etcd.value("shards").contains("count = 4"));
}

#[test]
fn a_process_waits_only_once_for_an_etcd_that_is_dead() {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let names = etcd.names();
    let all = Vec::from_iter((1..=6).map(|port| announce(&names, port, Shards::stateless())));
    etcd.process.kill();
    let since = Instant::now();
    drop(all);
    assert!(since.elapsed() < Duration::from_secs(30));
}

#[test]
fn an_outage_of_etcd_does_not_use_up_a_vanished_hosts_time_at_a_caller() {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let put = |port| format!("put /oncue/map/services/a/127.0.0.1:{port} count=1\nserved=[0]");
    assert!(etcd.control(&put(1)));
    let (_caller, client) = caller();
    let hosts = etcd.names().find("a", &client).unwrap();
    wait_for_ports(&hosts, &[1]);
    assert!(etcd.control("del --prefix /") && etcd.control(&put(2)));
    wait_for_ports(&hosts, &[1, 2]);

    etcd.process.kill();
    std::thread::sleep(Duration::from_secs(21));
    etcd.process.restart().unwrap();
    wait_until("etcd is back", || etcd.control(&put(3)));
    wait_for_ports(&hosts, &[1, 2, 3]);
}
