//! Plain services on the bare transport: one outcome for each call, right bytes, and writes that
//! run at most once, and never after `Busy`.

mod load;

use std::net::SocketAddr;
use std::sync::Arc;

use load::{Caller, Journal, Tally};
use oncue::{Config, Host, Stats};
use oncue_faults::{Crew, Nodes, Relay, errand};
use oncue_history::check_runs;
use oncue_rig::{Launch, Link, Loss, Network, Role};
use oncue_testing::{Need, require};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SERVERS: usize = 3;
const ROLES: [Role; SERVERS + 1] = [Role::Host; SERVERS + 1];
const PORT: u16 = 7000;

/// Three servers and the callers' host, under load.
struct Trial {
    callers: Crew,
    journal: Arc<Mutex<Journal>>,
    host: Host,
    relays: Vec<Relay>,
    nodes: Nodes,
    network: Network,
    random: SmallRng,
}

fn calling_host(network: &Network) -> Host {
    let home = &network.nodes()[SERVERS];
    let binding = home.enter(|| Host::bind(Config::new((home.ip(), 0).into()))).unwrap();
    binding.unwrap().start().unwrap()
}

impl Trial {
    fn start(network: Network, is_relayed: bool) -> Self {
        let (mut random, mut nodes) = (oncue_faults::random(), Nodes::default());
        let (mut addresses, mut relays) = (Vec::new(), Vec::new());
        for (server, place) in network.nodes()[..SERVERS].iter().enumerate() {
            let address = SocketAddr::new(place.ip(), PORT);
            let launch = Launch::new(env!("CARGO_BIN_EXE_oncue-fault-node")).on(place);
            let trace = nodes.path(&format!("trace{server}"));
            relays
                .extend(is_relayed.then(|| Relay::start(address, SmallRng::from_rng(&mut random))));
            let alias = relays.last().map(|relay: &Relay| relay.address().to_string());
            nodes.add(launch.args(["errand", &address.to_string()]).args([trace]).args(alias));
            addresses.push(relays.last().map_or(address, Relay::address));
        }
        let host = calling_host(&network);
        let (mut callers, journal) = (Crew::default(), Arc::<Mutex<Journal>>::default());
        for target in 0..=SERVERS {
            let random = SmallRng::from_rng(&mut random);
            let caller = Caller::new(host.client(), (&addresses, target), random, journal.clone());
            callers.spawn(move |stop| caller.run(&stop));
        }
        let mut trial = Self { callers, journal, host, relays, nodes, network, random };
        trial.await_answers();
        trial
    }

    /// Waits until a count has grown by `more`.
    #[track_caller]
    fn await_more(&mut self, what: &str, more: u64, count: impl Fn(Tally) -> u64) {
        let goal = count(self.journal.lock().tally) + more;
        self.nodes.wait_until(what, || {
            self.callers.assert_running();
            count(self.journal.lock().tally) >= goal
        });
    }

    fn await_answers(&mut self) {
        for target in 0..=SERVERS {
            self.await_more("each server answers", 50, |tally| tally.answered[target]);
        }
    }

    /// Waits until calls to `server` fail, while those that may go elsewhere are still answered.
    fn await_outage(&mut self, server: usize) {
        let goal = self.journal.lock().tally.timed_out[server] + 12;
        let failed = |tally: Tally| tally.timed_out[server] + tally.unreachable[server];
        self.await_more("calls to the lost server fail", 12, failed);
        // A host sends nothing to a server that it knows to be silent, so new ones make the rest.
        let addresses = self.network.nodes()[..SERVERS].iter().map(|it| (it.ip(), PORT).into());
        let (addresses, journal) = (Vec::from_iter(addresses), &self.journal);
        let mut random = SmallRng::from_rng(&mut self.random.clone());
        self.nodes.wait_until("calls to the lost server time out", || {
            let has_enough = || journal.lock().tally.timed_out[server] >= goal;
            if !has_enough() {
                let (host, random) = (calling_host(&self.network), SmallRng::from_rng(&mut random));
                Caller::new(host.client(), (&addresses, server), random, journal.clone())
                    .run_once();
            }
            has_enough()
        });
        self.await_more("the others answer", 20, |tally| tally.answered[SERVERS]);
    }

    fn break_processes(&mut self, rounds: usize) {
        for round in 0..rounds {
            let server = self.random.random_range(0..SERVERS);
            if round % 3 == 2 {
                self.nodes.process(server).pause();
                self.await_outage(server);
                self.nodes.process(server).resume();
            } else {
                self.nodes.kill(server);
                // Otherwise it is back while the calls that it had taken are still open.
                if round % 3 == 1 {
                    self.await_outage(server);
                }
                self.nodes.restart(server);
            }
            self.await_answers();
        }
    }

    /// Checks the record against the servers' traces. Returns what the callers' host counted.
    fn finish(mut self) -> Stats {
        self.await_more("the largest request is answered", 1, |tally| tally.largest_requests);
        self.await_more("the largest response arrives", 1, |tally| tally.largest_responses);
        self.callers.finish();
        (0..SERVERS).for_each(|server| self.nodes.kill(server));
        let trace = |server| errand::runs(&self.nodes.path(&format!("trace{server}")));
        let runs: Vec<_> = (0..SERVERS).flat_map(trace).collect();
        let Journal { writes, mut findings, tally, longest_outcome_ns } =
            std::mem::take(&mut *self.journal.lock());
        findings.merge(check_runs(&writes, &runs, false));
        let longest_ms = longest_outcome_ns as f64 / 1e6;
        println!("{} writes, {} runs, {tally:?}", writes.len(), runs.len());
        println!("longest outcome: {longest_ms:.1} ms");
        assert!(findings.is_clean(), "{findings}");
        let cases = [tally.refused, tally.dropped, tally.timed_out.iter().sum()];
        assert!(!cases.contains(&0), "the load missed a case: {tally:?}");
        self.host.stats()
    }
}

#[test]
fn servers_are_killed_and_paused() {
    let mut trial = Trial::start(Network::loopback(&ROLES).unwrap(), false);
    trial.break_processes(24);
    trial.nodes.kill(0);
    trial.await_more("calls to a silent server are refused unsent", 1, |it| it.unreachable[0]);
    trial.nodes.restart(0);
    trial.await_answers();
    let stats = trial.finish();
    assert!(stats.resets > 0 && stats.retries > 0, "the faults did not bite: {stats:?}");
}

#[test]
#[ignore = "needs quiet CPUs"]
fn calls_to_servers_that_are_killed_and_paused_keep_to_the_promised_times() {
    let mut trial = Trial::start(Network::loopback(&ROLES).unwrap(), false);
    trial.break_processes(24);
    let longest_ns = trial.journal.lock().longest_outcome_ns;
    trial.finish();
    assert!(longest_ns <= 50_000_000, "an outcome took {longest_ns} ns");
}

#[test]
fn old_datagrams_are_played_again_across_restarts() {
    let mut trial = Trial::start(Network::loopback(&ROLES).unwrap(), true);
    trial.break_processes(12);
    assert!(trial.relays.iter().all(|relay| relay.replays() > 100));
    let stats = trial.finish();
    assert!(stats.resets > 0 && stats.resends > 0, "the faults did not bite: {stats:?}");
}

#[test]
fn servers_are_cut_off_and_killed_on_lossy_links() {
    if !require(Need::Shaping) {
        return;
    }
    let mut trial = Trial::start(Network::shaped(&Link::default(), &ROLES).unwrap(), false);
    let loss = Loss { percent: 5.0, reorder_percent: 10.0, duplicate_percent: 10.0 };
    trial.network.set_loss(&[SERVERS], loss).unwrap();
    for server in 0..SERVERS {
        trial.network.cut_off(&[server]).unwrap();
        trial.await_outage(server);
        trial.network.heal().unwrap();
        trial.await_answers();
        trial.break_processes(3);
    }
    let stats = trial.finish();
    assert!(stats.resets > 0 && stats.resends > 0, "the faults did not bite: {stats:?}");
}
