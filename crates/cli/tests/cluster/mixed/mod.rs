//! Every feature at once, on the shipped programs, with all that the clients saw checked.
//!
//! Native and memcached clients use a durable, a full, a flushed and a volatile cache. In each
//! round a fault strikes while an operator's command runs. For more rounds, and other pairs:
//!
//! ```text
//! ONCUE_ROUNDS=50 cargo test -p oncue-cli --test cluster mixed -- --nocapture
//! ```

mod clients;
mod faults;
mod flood;
mod journal;
mod operator;

use std::sync::Arc;
use std::time::Duration;

use oncue::{Config, Host, Secret};
use oncue_cache::Cache;
use oncue_faults::Crew;
use oncue_fleet::MapSource;
use oncue_testing::{Need, require, wait_until};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use self::clients::Way;
use self::faults::{FAULTS, Machines};
use self::journal::{Journal, KINDS};
use self::operator::{CHORES, Operator};
use crate::support::Cluster;

#[test]
fn every_feature_keeps_its_promises_through_faults_with_the_map_in_a_file() {
    mix(&["--servers", "4"]);
}

#[test]
fn every_feature_keeps_its_promises_through_faults_with_the_map_in_etcd() {
    if require(Need::Etcd) {
        mix(&["--servers", "5", "--etcd"]);
    }
}

fn mix(flags: &[&str]) {
    let (mut random, folder) = (oncue_faults::random(), tempfile::tempdir().unwrap());
    let cluster = Cluster::start(folder.path(), &[flags, &["--shards", "4"]].concat());
    let secret = Secret::load(folder.path().join("secret")).unwrap();
    let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let host = Host::bind(config).unwrap().start().unwrap();
    operator::add_caches(&cluster);
    let source = MapSource::open(cluster.map.as_ref(), None).unwrap();
    let native = |name: &str| {
        let cache = Cache::new(&source.latest(), name).unwrap();
        let follower = cache.clone();
        source.follow(move |map| follower.follow(map)).unwrap();
        Way::Native(cache.into(), host.client())
    };

    let (mut machines, mut crew) = (Machines::take_over(&cluster), Crew::default());
    let journals = KINDS.map(|kind| Arc::new(Journal::new(kind)));
    for journal in &journals {
        let native = native(journal.kind.name);
        clients::create_lists(&native);
        let gateways = [40, 1000].map(|ms| machines.add_gateway(journal.kind.name, ms));
        for way in gateways.map(Way::Gateway).into_iter().chain([native]) {
            let (journal, random) = (journal.clone(), SmallRng::from_rng(&mut random));
            crew.spawn(move |stop| clients::work(&way, &journal, random, &stop));
        }
    }
    let operator =
        Operator { cluster: &cluster, journals: &journals, copy: native(operator::COPY) };

    let rounds = std::env::var("ONCUE_ROUNDS").map_or(FAULTS.len(), |it| it.parse().unwrap());
    let (mut faults, mut chores) = (FAULTS, CHORES);
    for round in 0..rounds {
        let (fault, chore) =
            (deal(&mut faults, round, &mut random), deal(&mut chores, round, &mut random));
        println!("round {round}: {fault:?} during {chore:?}");
        std::thread::scope(|scope| {
            let (operator, mut own) = (&operator, SmallRng::from_rng(&mut random));
            scope.spawn(move || operator.carry_out(chore, &mut own));
            std::thread::sleep(Duration::from_millis(random.random_range(0..600)));
            machines.inflict(fault, &mut random);
        });
        operator::insist(&cluster, "cluster status");
        let goals = journals.each_ref().map(|it| it.saved().map(|count| count + 10));
        wait_until("each cache saves writes of each sort", || {
            crew.assert_running();
            machines.assert_running();
            let has_met = |(journal, goal): (&Arc<Journal>, _)| {
                std::iter::zip(journal.saved(), goal).all(|(count, goal)| count >= goal)
            };
            journals.iter().zip(goals).all(has_met)
        });
    }
    crew.finish();
    for journal in &journals {
        clients::read_back(&native(journal.kind.name), journal, None);
        let findings = journal.verdict();
        assert!(findings.is_clean(), "{}: {findings}", journal.kind.name);
    }
}

/// Gives each once, in a new order, before it gives any again.
fn deal<T: Copy>(deck: &mut [T], round: usize, random: &mut SmallRng) -> T {
    if round.is_multiple_of(deck.len()) {
        deck.shuffle(random);
    }
    deck[round % deck.len()]
}
