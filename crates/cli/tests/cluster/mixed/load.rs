//! The clients of every cache, and the check of all that they saw.

use std::path::Path;
use std::sync::Arc;

use oncue::{Config, Host, Secret};
use oncue_cache::Cache;
use oncue_faults::Crew;
use oncue_fleet::MapSource;
use oncue_testing::wait_until;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::clients::{self, Way};
use super::faults::Machines;
use super::journal::{Journal, KINDS};
use super::operator::{self, Operator};
use crate::support::Cluster;

pub(super) struct Load<'a> {
    cluster: &'a Cluster,
    crew: Crew,
    /// The first is that of the default cache.
    pub(super) journals: [Arc<Journal>; KINDS.len()],
    source: MapSource,
    host: Host,
}

impl<'a> Load<'a> {
    /// Gives each cache two gateways, a client of each, and a native client.
    pub(super) fn start(
        cluster: &'a Cluster,
        machines: &mut Machines,
        random: &mut SmallRng,
    ) -> Self {
        let secret = Secret::load(Path::new(&cluster.map).with_file_name("secret")).unwrap();
        let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
        let host = Host::bind(config).unwrap().start().unwrap();
        let source = MapSource::open(cluster.map.as_ref(), None).unwrap();
        let journals = KINDS.map(|kind| Arc::new(Journal::new(kind)));
        let mut load = Self { cluster, crew: Crew::default(), journals, source, host };
        for (index, kind) in KINDS.iter().enumerate() {
            let native = load.native(kind.name);
            clients::create_lists(&native);
            let gateways = [40, 1000].map(|ms| machines.add_gateway(kind.name, ms));
            for way in gateways.map(Way::Gateway).into_iter().chain([native]) {
                load.add_client(index, way, random);
            }
        }
        load
    }

    /// `kind` is a place in [`KINDS`].
    pub(super) fn add_client(&mut self, kind: usize, way: Way, random: &mut SmallRng) {
        let (journal, random) = (self.journals[kind].clone(), SmallRng::from_rng(random));
        self.crew.spawn(move |stop| clients::work(&way, &journal, random, &stop));
    }

    fn native(&self, name: &str) -> Way {
        let cache = Cache::new(&self.source.latest(), name).unwrap();
        let follower = cache.clone();
        self.source.follow(move |map| follower.follow(map)).unwrap();
        Way::Native(cache.into(), self.host.client())
    }

    pub(super) fn operator(&self) -> Operator<'_> {
        let copy = self.native(operator::COPY);
        Operator { cluster: self.cluster, journals: &self.journals, copy }
    }

    /// Waits until the cluster is well, and has gone on to save more.
    pub(super) fn await_progress(&self, machines: &mut Machines) {
        operator::insist(self.cluster, "cluster status");
        let goals = self.journals.each_ref().map(|it| it.saved().map(|count| count + 10));
        wait_until("each cache saves writes of each sort", || {
            self.crew.assert_running();
            machines.assert_running();
            let has_met = |(journal, goal): (&Arc<Journal>, _)| {
                std::iter::zip(journal.saved(), goal).all(|(count, goal)| count >= goal)
            };
            self.journals.iter().zip(goals).all(has_met)
        });
    }

    pub(super) fn assert_no_error_passes_for_a_miss(&self) {
        self.journals.iter().for_each(|journal| journal.assert_no_error_passes_for_a_miss());
    }

    /// Stops the clients, reads every key back, and holds each record against the promises.
    pub(super) fn check(mut self) {
        self.crew.finish();
        for journal in &self.journals {
            clients::read_back(&self.native(journal.kind.name), journal, None);
            let findings = journal.verdict();
            assert!(findings.is_clean(), "{}: {findings}", journal.kind.name);
        }
    }
}
