//! A flood of reads, of which each that fails costs its client a connection.

use std::sync::Arc;

use oncue::{Config, Host, Secret};
use oncue_cache::{Cache, ShardMap};
use oncue_faults::doors::{Call, Door};
use oncue_faults::{Crew, Stop};
use oncue_testing::wait_until;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::clients::{self, Way};
use super::faults::{Fault, Machines};
use super::journal::{Journal, KINDS, LISTS, Sort};
use crate::support::Cluster;

/// Together these are several timeouts of work for a gateway's threads.
const READERS: usize = 96;
const ABSENT_KEYS: usize = 9000;

/// Asks for every list among keys that do not exist, and records only the lists.
fn press(way: &Way, journal: &Journal, stop: &Stop) {
    let lists = || LISTS.map(|key| key.to_string());
    let absent = (0..ABSENT_KEYS).map(|key| format!("absent{key}"));
    let (asked, recorded) = (Call::Read(lists().chain(absent).collect()), lists().collect());
    let (asked, recorded) = ([asked], Call::Read(recorded));
    while !stop.is_due() {
        let (mut door, client) = (way.open(), journal.new_id());
        while !matches!(door, Door::Closed) && !stop.is_due() {
            let ended = door.exchange(&asked).remove(0);
            journal.note_last(&ended, matches!(door, Door::Closed));
            journal.add(client, Sort::Answered, &recorded, ended);
        }
    }
}

#[test]
fn clients_that_connect_again_after_each_failed_read_of_a_flood_see_every_promise_kept() {
    let (mut random, folder) = (oncue_faults::random(), tempfile::tempdir().unwrap());
    let cluster = Cluster::start(folder.path(), &["--shards", "4"]);
    let secret = Secret::load(folder.path().join("secret")).unwrap();
    let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let host = Host::bind(config).unwrap().start().unwrap();
    let cache = Cache::new(&ShardMap::load(cluster.map.as_ref()).unwrap(), KINDS[0].name).unwrap();
    let (native, journal) = (Way::Native(cache.into(), host.client()), Journal::new(KINDS[0]));
    let (journal, mut machines) = (Arc::new(journal), Machines::take_over(&cluster));
    clients::create_lists(&native);

    let address = machines.add_gateway(KINDS[0].name, 40);
    let (mut crew, mut flood) = (Crew::default(), Crew::default());
    for _ in 0..4 {
        let (journal, random) = (journal.clone(), SmallRng::from_rng(&mut random));
        crew.spawn(move |stop| clients::work(&Way::Gateway(address), &journal, random, &stop));
    }
    for _ in 0..READERS {
        let journal = journal.clone();
        flood.spawn(move |stop| press(&Way::Gateway(address), &journal, &stop));
    }
    wait_until("the flood alone fails reads", || journal.closed_reads() >= 10 * READERS);
    machines.inflict(Fault::Crash(1), &mut random);
    flood.finish();
    let goal = journal.saved()[Sort::Answered as usize] + 100;
    wait_until("writes are saved", || journal.saved()[Sort::Answered as usize] >= goal);
    machines.assert_running();
    crew.finish();

    journal.assert_no_error_passes_for_a_miss();
    clients::read_back(&native, &journal, None);
    let findings = journal.verdict();
    assert!(findings.is_clean(), "{findings}");
}
