//! Which etcds give warrants once they are back.

use std::sync::mpsc::{Receiver, sync_channel};

use oncue_fleet::MapSource;
use oncue_rig::Launch;
use oncue_testing::{Need, PYTHON, free_address, require, wait_until};

use super::moves::begin;
use crate::etcd::{restored_etcd, set_repair};

/// Whether each reading gives one, from when etcd answers.
fn warrants(pair: &MapSource) -> Receiver<bool> {
    wait_until("etcd is up", || pair.refresh().is_ok());
    let (report, reports) = sync_channel(0);
    let renew = move |read: &dyn Fn() -> Option<_>| {
        if report.send(read().is_some()).is_err() {
            loop {
                std::thread::park();
            }
        }
    };
    pair.keep_warranting("s0".into(), renew).unwrap();
    reports
}

#[test]
fn a_restarted_etcd_gives_warrants_and_a_restored_one_only_after_a_check() {
    for restarts in 0..3 {
        let Some((mut etcd, map)) = begin(4) else { return };
        for _ in 0..restarts {
            etcd.process.restart().unwrap();
            let given = warrants(&etcd.open(&map));
            wait_until("it gives one", || given.recv().unwrap());
        }
        let snapshot = etcd.folder.path().join("snapshot");
        etcd.run(&format!("snapshot save {}", snapshot.display()));
        // For all that the pair knows, this change is a `trust`.
        set_repair(&etcd.open(&map), 1).unwrap();
        etcd.process.kill();
        etcd.process = restored_etcd(&snapshot, &etcd.url);
        let given = warrants(&etcd.open(&map));
        assert!(given.iter().take(5).all(|it| !it));
        wait_until("all can see why", || etcd.open(&map).unchecked_refill().is_some());
        etcd.store(&map);
        wait_until("it gives one again", || given.recv().unwrap());
    }
}

#[test]
fn an_etcd_that_hides_its_status_gives_no_warrant_and_the_operator_is_told() {
    let Some((etcd, map)) = begin(3).filter(|_| require(Need::Grpcio)) else { return };
    let address = free_address().to_string();
    let words = ["-c", include_str!("strict_etcd.py"), &address, &etcd.url["http://".len()..]];
    let _proxy = Launch::new(PYTHON).args(words).spawn().unwrap();
    let strict = MapSource::open(&etcd.copy(&map, &format!("http://{address}")).0, None).unwrap();
    assert!(warrants(&strict).iter().take(5).all(|it| !it));
    wait_until("it says why", || strict.withheld_warrants().is_some());
    wait_until("it says what else", || strict.refused_compaction().is_some());

    let lenient = etcd.open(&map);
    let given = warrants(&lenient);
    wait_until("etcd itself gives one", || given.recv().unwrap());
    assert_eq!((lenient.withheld_warrants(), lenient.refused_compaction()), (None, None));
}
