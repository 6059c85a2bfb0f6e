//! Which shard count callers use when etcd loses its keys, or lists hosts that have died.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use oncue_names::{Announcement, Error, Names, Shards};
use oncue_testing::wait_until;

use super::Etcd;
use super::sharing::wait_for_ports;
use crate::{PATIENCE, caller};

impl Etcd {
    /// Nothing passes between these names and etcd while the lock is held.
    pub(super) fn names_behind_gate(&self) -> (Names, Arc<Mutex<()>>) {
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

impl Etcd {
    fn empty(&self) {
        assert!(self.control("del --prefix /"));
    }

    fn wait_until_listed(&self, port: u16) {
        wait_until("the host is listed", || !self.value(&format!("127.0.0.1:{port}")).is_empty());
    }

    fn count_of_a_new_caller(&self) -> usize {
        self.names().find("a", &caller().1).unwrap().shard_count()
    }

    fn try_to_set(&self, count: usize, generation: u32, limit: Duration) -> Result<(), Error> {
        self.names().set_shard_count("a", (count, generation), limit, |_| ())
    }

    /// A whole host whose count is in use, as generation 1.
    fn first_host(&self, names: &Names, count: u16) -> Announcement {
        let announcement = announce_whole(names, count);
        self.set_shard_count("a", count.into(), 1);
        announcement
    }

    /// Lists a host as `0d5881fc` does.
    fn list_earlier_host(&self, port: u16, count: usize) {
        let served = format!("{:?}", Vec::from_iter(0..count)).replace(' ', "");
        let key = format!("/oncue/map/services/a/127.0.0.1:{port}");
        assert!(self.control(&format!("put {key} count={count}\nserved={served}")));
    }

    fn put_record(&self, value: &str) {
        assert!(self.control(&format!("put /oncue/map/services/a/shards {value}")));
    }
}

#[test]
fn a_sharded_service_has_no_callers_until_its_count_is_set() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), _host) = (caller(), announce_whole(&etcd.names(), 4));
    etcd.wait_until_listed(4);
    let hosts = etcd.names().find("a", &client).unwrap();
    let error = hosts.for_key("key").unwrap_err().to_string();
    assert!(error.contains("have 4 shards") && error.contains("set-shard-count"), "{error}");
    etcd.set_shard_count("a", 4, 1);
    wait_for_ports(&hosts, &[4]);
}

#[test]
fn a_wrong_command_is_refused_and_a_repeated_one_changes_nothing() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let _hosts = [announce_whole(&etcd.names(), 2), announce(&etcd.names(), 3, Shards::of(3, [1]))];
    etcd.set_shard_count("a", 2, 5);
    etcd.wait_until_listed(3);
    let before = etcd.value("shards");
    for (count, generation, advice) in [
        (0, 6, "shard count of 1 to 65536"),
        (2, 0, "generation of 1 to 1000000000"),
        (2, 4, "give generation 6 or higher"),
        (3, 5, "give generation 6 or higher"),
        (3, 6, "no listed host serves 0, 2"),
        (4, 6, "no listed host has a shard count of 4"),
    ] {
        let result = etcd.try_to_set(count, generation, PATIENCE);
        assert!(matches!(&result, Err(Error::Invalid(it)) if it.contains(advice)), "{result:?}");
    }
    assert_eq!((etcd.try_to_set(2, 5, Duration::ZERO), etcd.value("shards")), (Ok(()), before));
}

#[test]
fn an_emptied_etcd_takes_no_caller_off_its_count() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), (names, gate)) = (caller(), etcd.names_behind_gate());
    let (_old, running) = (etcd.first_host(&names, 2), etcd.names().find("a", &client).unwrap());
    wait_for_ports(&running, &[2]);

    let cut = gate.lock();
    etcd.empty();
    let _new = announce_whole(&etcd.names(), 4);
    drop(cut);
    etcd.wait_until_listed(2);
    assert_eq!(running.shard_count(), 2);
    wait_for_ports(&etcd.names().find("a", &client).unwrap(), &[2]);
}

#[test]
fn a_new_caller_never_follows_a_sharded_newcomer_to_an_emptied_etcd() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let (_old, _cut) = (etcd.first_host(&names, 2), gate.lock());
    etcd.empty();
    let _new = announce_whole(&etcd.names(), 4);
    assert_eq!(etcd.count_of_a_new_caller(), 0);
}

/// A host of one shard needs no command, so at an emptied etcd it passes for a new service.
#[test]
fn a_newcomer_of_one_shard_has_new_callers_only_until_a_host_that_knows_the_count_is_back() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), (names, gate)) = (caller(), etcd.names_behind_gate());
    let (_old, running) = (etcd.first_host(&names, 2), etcd.names().find("a", &client).unwrap());
    let cut = gate.lock();
    etcd.empty();
    let _new = announce_whole(&etcd.names(), 1);
    let started = etcd.names().find("a", &client).unwrap();
    wait_for_ports(&started, &[1]);
    assert_eq!(running.shard_count(), 2);
    drop(cut);
    wait_for_ports(&started, &[2]);
}

#[test]
#[ignore = "known bug: an-emptied-etcd-passes-for-a-new-one"]
fn a_newcomer_of_one_shard_gets_no_caller_however_long_sound_hosts_are_away() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let (_old, _cut) = (etcd.first_host(&names, 2), gate.lock());
    etcd.empty();
    let (_new, (_caller, client)) = (announce_whole(&etcd.names(), 1), caller());
    let started = etcd.names().find("a", &client).unwrap();
    // A new service's first host is listed within 6 s.
    for _ in 0..150 {
        assert_eq!(started.addresses(), []);
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn a_newcomer_of_one_shard_gets_no_caller_while_sound_hosts_are_on_their_way_back() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let (_old, cut) = (etcd.first_host(&names, 2), gate.lock());
    etcd.empty();
    let (_caller, client) = caller();
    // One that has come and gone must not clear the way for the next.
    drop(announce_whole(&etcd.names(), 1));
    let began_at = std::time::Instant::now();
    let _new = announce_whole(&etcd.names(), 1);
    let started = etcd.names().find("a", &client).unwrap();
    wait_for_ports(&started, &[1]);
    assert!(began_at.elapsed().as_secs() >= 3, "sound hosts may take that long to return");
    drop(cut);
    wait_for_ports(&started, &[2]);
}

#[test]
fn a_waiting_host_of_one_shard_brings_the_count_back_before_it_lists_itself() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let (_old, _new) = (etcd.first_host(&names, 2), announce_whole(&etcd.names(), 1));
    etcd.wait_until_listed(1);
    let _cut = gate.lock();
    etcd.empty();
    etcd.wait_until_listed(1);
    assert_eq!(etcd.count_of_a_new_caller(), 2);
}

#[test]
fn a_count_that_0d5881fc_chose_is_kept_by_new_hosts_and_callers() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    etcd.put_record("count=2\nchanges=1799534519");
    let _hosts = [2, 4].map(|count| announce_whole(&etcd.names(), count));
    [2, 4].into_iter().for_each(|port| etcd.wait_until_listed(port));
    assert_eq!(etcd.count_of_a_new_caller(), 2);
    etcd.empty();
    etcd.wait_until_listed(4);
    assert_eq!(etcd.count_of_a_new_caller(), 2);
}

#[test]
fn a_host_of_0d5881fc_bars_a_change_only_away_from_its_own_count() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    etcd.put_record("count=2\nchanges=1799534519");
    etcd.list_earlier_host(2, 2);
    let _new = announce_whole(&etcd.names(), 4);
    etcd.wait_until_listed(4);
    let error = etcd.try_to_set(4, 1, PATIENCE).unwrap_err().to_string();
    assert!(error.ends_with("upgrade or stop 127.0.0.1:2"), "{error}");
    etcd.set_shard_count("a", 2, 1);
}

/// Hosts of an earlier release make the key anew at an emptied etcd, and date it by their clocks.
fn check_that_an_operators_count_outranks(record: &str) {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let (_host, cut) = (etcd.first_host(&names, 4), gate.lock());
    etcd.empty();
    etcd.put_record(record);
    etcd.list_earlier_host(2, 2);
    drop(cut);
    etcd.wait_until_listed(4);
    assert_eq!(etcd.count_of_a_new_caller(), 4);
}

#[test]
fn a_whole_newcomer_of_an_earlier_release_overrules_no_count_that_was_set() {
    check_that_an_operators_count_outranks("count=2\nchanges=0");
}

#[test]
fn a_date_from_a_clock_that_is_years_ahead_overrules_no_count_that_was_set() {
    check_that_an_operators_count_outranks("count=2\nchanges=2500000000");
}

#[test]
fn a_host_that_returns_too_late_to_an_emptied_etcd_takes_no_caller_back() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let (_old, cut) = (etcd.first_host(&names, 2), gate.lock());
    etcd.empty();
    let _new = announce_whole(&etcd.names(), 4);
    etcd.set_shard_count("a", 4, 2);
    drop(cut);
    etcd.wait_until_listed(2);
    assert_eq!(etcd.count_of_a_new_caller(), 4);
}

#[test]
fn a_restored_etcd_takes_no_caller_back() {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), _old) = (caller(), etcd.first_host(&etcd.names(), 2));
    let (_new, running) =
        (announce_whole(&etcd.names(), 4), etcd.names().find("a", &client).unwrap());
    etcd.save_snapshot("");
    etcd.set_shard_count("a", 4, 2);
    wait_for_ports(&running, &[4]);
    etcd.restore_snapshot();
    wait_until("the count is back", || {
        assert_eq!(running.shard_count(), 4);
        etcd.value("shards").contains("count = 4")
    });
}

#[test]
fn a_spare_gives_up_no_count_whose_other_host_lapsed_before_the_new_ones_came() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    let (names, gate) = etcd.names_behind_gate();
    let _old = etcd.first_host(&names, 2);
    let spare = announce(&etcd.names(), 20, Shards::of(2, 0..2));

    let cut = gate.lock();
    assert!(etcd.control("del /oncue/map/services/a/127.0.0.1:2"));
    let _new = announce_whole(&etcd.names(), 4);
    drop(spare);
    drop(cut);
    etcd.wait_until_listed(2);
    assert_eq!(etcd.count_of_a_new_caller(), 2);
}

/// The command may wait for less than a lease, so the drained host must not hold it up.
fn check_that_callers_switch_at_once_after(fault: impl FnOnce(&mut Etcd, Announcement)) {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let ((_caller, client), old) = (caller(), etcd.first_host(&etcd.names(), 2));
    let hosts = etcd.names().find("a", &client).unwrap();
    fault(&mut etcd, old);
    let _new = announce_whole(&etcd.names(), 4);
    etcd.wait_until_listed(4);
    etcd.try_to_set(4, 2, Duration::from_secs(15)).unwrap();
    assert_eq!(etcd.count_of_a_new_caller(), 4);
    wait_for_ports(&hosts, &[4]);
}

#[test]
fn hosts_that_start_after_a_loss_and_a_drain_get_callers_at_once() {
    check_that_callers_switch_at_once_after(|etcd, old| {
        etcd.empty();
        etcd.wait_until_listed(2);
        drop(old);
    });
}

#[test]
fn a_drain_at_an_emptied_etcd_holds_up_no_new_count() {
    check_that_callers_switch_at_once_after(|etcd, old| {
        etcd.empty();
        drop(old);
    });
}

/// Its key stays until its lease ends, and the command waits for that with nobody declining.
#[test]
fn a_drain_that_etcd_never_heard_of_delays_a_change_but_fences_no_host() {
    let Some(mut etcd) = Etcd::start_and_wait() else { return };
    let old = etcd.first_host(&etcd.names(), 2);
    let _new = announce_whole(&etcd.names(), 4);
    etcd.wait_until_listed(4);
    etcd.process.kill();
    drop(old);
    etcd.process.restart().unwrap();
    wait_until("etcd is up", || etcd.control("get /"));
    let error = etcd.try_to_set(4, 2, Duration::from_secs(1)).unwrap_err().to_string();
    assert!(error.contains("127.0.0.1:2") && error.contains("nothing has changed"), "{error}");
    assert_eq!(etcd.names().status("a").unwrap().next(), None);
    etcd.try_to_set(4, 2, 2 * PATIENCE).unwrap();
    assert_eq!(etcd.count_of_a_new_caller(), 4);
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

/// What the command and hosts give a host to return to an etcd that has lost its key.
const RETURN_TIME: Duration = Duration::from_millis(3_900);

#[test]
fn a_change_waits_for_an_old_host_although_a_new_one_has_brought_the_count_back() {
    let Some(etcd) = Etcd::start_with_two_shards("a") else { return };
    let (names, gate) = etcd.names_behind_gate();
    let _hosts = [announce_whole(&names, 2), announce_whole(&etcd.names(), 4)];
    [2, 4].into_iter().for_each(|port| etcd.wait_until_listed(port));
    let mut cut = Some(gate.lock());
    etcd.empty();
    etcd.wait_until_listed(4);
    let on_wait = |reason: &str| drop(cut.take_if(|_| reason.contains("etcd has lost")));
    etcd.names().set_shard_count("a", (4, 2), PATIENCE, on_wait).unwrap();
    assert!(etcd.value("127.0.0.1:2").contains("changes = 3000000002"));
}

#[test]
fn a_loss_of_keys_during_the_command_starts_its_wait_again() {
    let Some(etcd) = Etcd::start_with_two_shards("a") else { return };
    let _new = announce_whole(&etcd.names(), 4);
    etcd.wait_until_listed(4);
    let mut lost_at = None;
    let on_wait = |_: &str| {
        lost_at.get_or_insert_with(|| {
            std::thread::sleep(RETURN_TIME);
            etcd.empty();
            etcd.wait_until_listed(4);
            Instant::now()
        });
    };
    etcd.names().set_shard_count("a", (4, 2), PATIENCE, on_wait).unwrap();
    assert!(lost_at.unwrap().elapsed() >= RETURN_TIME);
}

#[test]
fn a_host_that_etcd_had_lost_lets_the_others_return_before_it_ends_a_change() {
    let Some(etcd) = Etcd::start_with_two_shards("a") else { return };
    let names = etcd.names();
    let _new = announce_whole(&names, 4);
    etcd.list_earlier_host(2, 2);
    etcd.put_record("count=2\nchanges=3000000001\nnext={count=4,changes=3000000002}");
    wait_until("it acknowledges", || etcd.value("127.0.0.1:4").contains("3000000002"));
    std::thread::sleep(RETURN_TIME);
    let lost_at = Instant::now();
    etcd.empty();
    wait_until("the change ends", || names.status("a").is_ok_and(|it| it.in_use().count() == 4));
    assert!(lost_at.elapsed() >= RETURN_TIME);
}

/// The key of the host's earlier run would otherwise hold the change up for a whole lease.
#[test]
fn a_host_replaces_its_earlier_runs_key_in_a_restored_etcd() {
    let Some(mut etcd) = Etcd::start_with_two_shards("a") else { return };
    let earlier = announce(&etcd.names(), 2, Shards::of(2, [0]));
    etcd.wait_until_listed(2);
    etcd.save_snapshot("");
    drop(earlier);
    let names = etcd.names();
    let _restarted = announce_whole(&names, 2);
    wait_until("it is listed", || names.status("a").is_ok_and(|it| it.gaps(2).is_empty()));
    etcd.restore_snapshot();
    wait_until("it is listed again", || {
        let Ok(status) = names.status("a") else { return false };
        assert_eq!(status.hosts().count(), 1, "the earlier key was left to run out");
        status.gaps(2).is_empty()
    });
}

#[test]
fn no_generation_above_the_highest_is_advised() {
    let Some(etcd) = Etcd::start_and_wait() else { return };
    etcd.put_record("count=2\nchanges=4000000000");
    let error = etcd.try_to_set(4, 5, PATIENCE).unwrap_err().to_string();
    assert!(error.contains("no generation is higher"), "{error}");
}
