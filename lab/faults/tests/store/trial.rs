//! A cluster under load, from the first write to the verdict.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue_cache::{Change, Value, Write};
use oncue_faults::{Crew, now_ns};
use oncue_history::{Ending, Event};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::clients::{Client, Commons, Step};
use crate::cluster::{Cluster, SERVERS, SHARDS, Setup, all_but};
use crate::fleet::{self, Home};
use crate::journal::{BUSY_SHARDS, Journal, LISTS, REGISTERS, Tally, draw, name};
use oncue_faults::doors::Door;

/// Far beyond the end of any test, unless a wall clock that jumps is believed.
const LIST_TTL: Duration = Duration::from_secs(6 * 3600);
const REST_MIN: Duration = Duration::from_millis(1);

pub(crate) struct Trial {
    pub(crate) crew: Crew,
    pub(crate) commons: Arc<Commons>,
    pub(crate) cluster: Cluster,
    pub(crate) random: SmallRng,
}

impl Trial {
    pub(crate) fn start(setup: Setup) -> Self {
        let random = oncue_faults::random();
        let cluster = Cluster::start(&setup, SmallRng::from_rng(&mut random.clone()));
        let mut trial = Self { crew: Crew::default(), commons: Arc::default(), cluster, random };
        trial.create_lists();
        for is_patient in [false, true] {
            for work in [Client::work_on_lists, Client::work_on_lists, Client::work_on_numbers] {
                trial.add_client(trial.cluster.session(None, is_patient), is_patient, work);
            }
            for work in [Client::work_on_lists, Client::work_on_numbers] {
                let connection = trial.cluster.connect(is_patient);
                trial.add_client(connection, is_patient, work);
            }
        }
        trial.add_client(trial.cluster.session(None, false), false, Client::follow_token);
        trial.add_client(trial.cluster.session(None, true), true, Client::watch_quiet_shards);
        for server in 0..SERVERS {
            trial.add_client(
                trial.cluster.session(Some(server), false),
                false,
                Client::read_latest,
            );
        }
        // With its map in a file, a server that is asked for a shard that it never had says so.
        let probed = if setup.fleet == Some(Home::Etcd) { fleet::SERVERS } else { SERVERS };
        (0..probed).for_each(|server| trial.add_prober(server));
        if setup.has_ballast {
            trial.add_client(trial.cluster.session(None, true), true, Client::write_ballast);
        }
        trial.await_progress();
        trial
    }

    fn create_lists(&mut self) {
        let session = self.cluster.cache(None, true).session(self.cluster.host.client());
        for key in LISTS {
            let empty = Change::Add(Value { bytes: Vec::new(), flags: 0, ttl: Some(LIST_TTL) });
            let create = || {
                block_on(session.write(Write::new(name(key), empty.clone()))).into_result().is_ok()
            };
            self.cluster.nodes.wait_until("a list is created", create);
        }
    }

    pub(crate) fn add_client(
        &mut self,
        door: Door,
        is_patient: bool,
        work: fn(&mut Client, &mut SmallRng),
    ) {
        let mut client = Client::new(door, !is_patient, &self.commons);
        self.repeat(move |random| work(&mut client, random));
    }

    fn add_prober(&mut self, server: usize) {
        let (cache, caller) = (self.cluster.cache_on(server), self.cluster.host.client());
        let (commons, started_ns) = (self.commons.clone(), self.cluster.started_ns.clone());
        self.repeat(move |random| {
            let newcomer =
                Client::new(Door::Session(cache.session(caller.clone())), true, &commons);
            newcomer.probe_restarted(draw(LISTS, random), started_ns[server].load(SeqCst));
        });
    }

    /// A client rests for about as long as it worked, so that a slow machine gets a lighter load.
    fn repeat(&mut self, mut round: impl FnMut(&mut SmallRng) + Send + 'static) {
        let mut random = SmallRng::from_rng(&mut self.random);
        self.crew.spawn(move |stop| {
            while !stop.is_due() {
                let started = Instant::now();
                round(&mut random);
                std::thread::sleep(started.elapsed().clamp(REST_MIN, 10 * REST_MIN));
            }
        });
    }

    pub(crate) fn tally(&self) -> Tally {
        self.commons.journal.lock().tally
    }

    /// Waits until a count has grown by `more`.
    #[track_caller]
    pub(crate) fn await_more(&mut self, what: &str, more: u64, count: impl Fn(Tally) -> u64) {
        let goal = count(self.tally()) + more;
        self.await_that(what, |journal| count(journal.tally) >= goal);
    }

    #[track_caller]
    fn await_that(&mut self, what: &str, mut test: impl FnMut(&Journal) -> bool) {
        self.cluster.nodes.wait_until(what, || {
            self.crew.assert_running();
            let journal = self.commons.journal.lock();
            assert!(journal.findings.is_clean(), "{}", journal.findings);
            test(&journal)
        });
    }

    /// Waits until each shard has had the calls that it is `owed`, with an outcome that `counts`.
    /// Only those that begin from now on show how the shard is now.
    #[track_caller]
    fn await_each_shard(
        &mut self,
        what: &str,
        mut owed: [u64; SHARDS],
        counts: fn(&Event) -> bool,
    ) {
        let began_ns = now_ns();
        let mut seen = self.commons.journal.lock().records.len();
        self.await_that(what, |journal| {
            for record in &journal.records[seen..] {
                let (owed, is_new) = (&mut owed[record.shard as usize], record.start_ns > began_ns);
                *owed = owed.saturating_sub(u64::from(is_new && counts(&record.event)));
            }
            seen = journal.records.len();
            owed == [0; SHARDS]
        });
    }

    #[track_caller]
    pub(crate) fn await_reads(&mut self) {
        self.await_each_shard("each shard answers reads", [10; SHARDS], |event| {
            matches!(event, Event::Read { .. } | Event::LinearizableRead { .. })
        });
    }

    #[track_caller]
    pub(crate) fn await_progress(&mut self) {
        let owed = std::array::from_fn(|shard| if shard < BUSY_SHARDS { 30 } else { 3 });
        self.await_each_shard("each shard saves writes", owed, |event| {
            matches!(event, Event::Write { ending: Ending::Saved { .. }, .. })
        });
        self.await_reads();
    }

    /// Waits until the others have taken over from `server`, and have saved writes without it.
    #[track_caller]
    pub(crate) fn await_progress_without(&mut self, server: usize) {
        self.cluster.await_status("the others lead every shard", &all_but(server), |replicas| {
            (0..SHARDS).all(|shard| replicas.iter().any(|it| it.shard == shard && it.leads))
        });
        self.await_progress();
    }

    /// Waits until many writes have failed.
    #[track_caller]
    pub(crate) fn await_failures(&mut self) {
        self.await_more("writes fail", 100, |tally| tally.writes_refused + tally.writes_timed_out);
    }

    #[track_caller]
    pub(crate) fn await_recovery(&mut self) {
        self.cluster.await_ready();
        self.await_progress();
    }

    /// Ends the load, reads everything back from every replica, and checks the record.
    pub(crate) fn finish(mut self) {
        self.await_recovery();
        self.crew.finish();
        for server in self.cluster.holders() {
            let mut client =
                Client::new(self.cluster.session(Some(server), true), false, &self.commons);
            for key in LISTS.chain(REGISTERS) {
                let read = || client.run(&[Step::LinearizableRead(key)]);
                self.cluster.nodes.wait_until("each replica gives each key", read);
            }
        }
        let journal = std::mem::take(&mut *self.commons.journal.lock());
        let (tally, test) = (journal.tally, std::thread::current());
        let [outcome_ms, gap_ms] =
            [journal.longest_outcome_ns, journal.longest_write_gap_ns(0)].map(|ns| ns as f64 / 1e6);
        let test = test.name().unwrap_or_default();
        println!(
            "{test}: longest outcome {outcome_ms:.1} ms, longest write gap {gap_ms:.0} ms, {tally:?}"
        );
        let findings = journal.verdict();
        assert!(findings.is_clean(), "{findings}");
        let kinds = [
            tally.saved_by_gateways,
            tally.linearizable_reads,
            tally.tokens,
            tally.number_operations,
        ];
        assert!(!kinds.contains(&0), "the load missed a case");
    }
}
