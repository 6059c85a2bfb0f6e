//! A host with a victim and two neighbours, all under load.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Client, Config, Host, Method, Shard};
use oncue_faults::tenant::{LINKED, MISBEHAVE, NEIGHBOUR, VICTIM};
use oncue_faults::{Crew, Nodes, errand};
use oncue_history::check_runs;
use oncue_rig::{Launch, Network, Process, Role};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::load::{self, Journal};

const NODE: &str = env!("CARGO_BIN_EXE_oncue-fault-node");
const SERVICES: [&str; 3] = [VICTIM, NEIGHBOUR, LINKED];
const PORT: u16 = 7000;

/// No call with this long fails unless it is made to, however loaded the machine.
pub(crate) const PATIENT: Duration = Duration::from_secs(30);
pub(crate) const HASTY: Duration = Duration::from_millis(100);

/// The host's number among the nodes. The neighbour is the other.
pub(crate) const HOST: usize = 0;

pub(crate) struct Trial {
    callers: Crew,
    journals: [Arc<Mutex<Journal>>; 3],
    pub(crate) victim: Process,
    pub(crate) nodes: Nodes,
    client: Client,
    shard: Shard,
    address: SocketAddr,
    _host: Host,
    _network: Network,
}

impl Trial {
    /// `timeouts` are those of the victim's calls, and of its neighbours'.
    pub(crate) fn start(timeouts: [Duration; 2], host_flags: &[&str]) -> Self {
        let (mut random, mut nodes) = (oncue_faults::random(), Nodes::default());
        let network = Network::loopback(&[Role::Host; 2]).unwrap();
        let address = SocketAddr::new(network.nodes()[0].ip(), PORT);
        let landlord = Launch::new(NODE).args(["landlord", &address.to_string()]);
        nodes.add(landlord.args([nodes.path("socket")]).args(host_flags));
        nodes.add(tenant(&nodes, address, NEIGHBOUR));
        let victim = tenant(&nodes, address, VICTIM).spawn().unwrap();
        let host =
            Host::bind(Config::new((network.nodes()[1].ip(), 0).into())).unwrap().start().unwrap();
        let (client, (callers, journals)) = (host.client(), Default::default());
        let shard = client.shard(&[address]).unwrap();
        let mut trial = Self {
            callers,
            journals,
            victim,
            nodes,
            client,
            shard,
            address,
            _host: host,
            _network: network,
        };
        trial.await_attached(NEIGHBOUR, trial.nodes.process(1).pid());
        trial.await_attached(VICTIM, trial.victim.pid());
        for (index, service) in SERVICES.into_iter().enumerate() {
            let target =
                (trial.client.with_timeout(timeouts[index.min(1)]), trial.shard.clone(), service);
            let (random, journal) =
                (SmallRng::from_rng(&mut random), trial.journals[index].clone());
            trial.callers.spawn(move |stop| load::run(target, random, &journal, &stop));
        }
        trial.await_answers();
        trial
    }

    pub(crate) fn launch_victim(&self) -> Launch {
        tenant(&self.nodes, self.address, VICTIM)
    }

    /// Waits until the host's line about `service` has `words` in it.
    #[track_caller]
    pub(crate) fn await_listed(&mut self, service: &str, words: &str) {
        let (client, shard) = (self.client.with_timeout(HASTY), &self.shard);
        self.nodes.wait_until(&format!("{service} is listed with {words}"), || {
            let call =
                client.call(shard, Method::raw_read("oncue", "services"), Default::default());
            let list = block_on(call).into_result().unwrap_or_default();
            String::from_utf8_lossy(&list)
                .lines()
                .any(|it| it.starts_with(service) && it.contains(words))
        });
    }

    #[track_caller]
    pub(crate) fn await_attached(&mut self, service: &str, pid: u32) {
        self.await_listed(service, &format!("process {pid}]"));
    }

    /// The victim's failed calls so far.
    pub(crate) fn failed(&self) -> u64 {
        self.journals[0].lock().failed
    }

    /// Waits until a count of one service's has grown by `more`.
    #[track_caller]
    pub(crate) fn await_more(&mut self, service: &str, more: u64, count: fn(&Journal) -> u64) {
        let journal = &self.journals[SERVICES.iter().position(|&it| it == service).unwrap()];
        let goal = count(&journal.lock()) + more;
        self.nodes.wait_until(&format!("{service}'s calls get further"), || {
            self.callers.assert_running();
            count(&journal.lock()) >= goal
        });
    }

    #[track_caller]
    pub(crate) fn await_answers(&mut self) {
        for service in SERVICES {
            self.await_more(service, 100, |journal| journal.answered);
        }
    }

    /// Waits until the victim's calls fail, and the neighbours' are answered meanwhile.
    #[track_caller]
    pub(crate) fn await_outage(&mut self) {
        self.await_more(VICTIM, 10, |journal| journal.failed);
        for service in [NEIGHBOUR, LINKED] {
            self.await_more(service, 100, |journal| journal.answered);
        }
    }

    /// Asks once. The request may be one of those that fail.
    pub(crate) fn misbehave(&self, how: &str) {
        let _ = block_on(self.client.with_timeout(HASTY).call(&self.shard, MISBEHAVE, how.into()));
    }

    pub(crate) fn restart_victim(&mut self) {
        self.victim.restart().unwrap();
        self.await_attached(VICTIM, self.victim.pid());
        self.await_answers();
    }

    /// Checks the records against the traces. Returns how many calls failed: the victim's, and the
    /// neighbours'.
    pub(crate) fn finish(mut self) -> [u64; 2] {
        self.callers.finish();
        self.victim.kill();
        self.nodes.kill(1);
        let failed = [0, 1, 2].map(|index| {
            let Journal { writes, mut findings, answered, failed } =
                std::mem::take(&mut *self.journals[index].lock());
            let service = SERVICES[index];
            if service != LINKED {
                findings.merge(check_runs(
                    &writes,
                    &errand::runs(&self.nodes.path(service)),
                    false,
                ));
            }
            println!("{service}: {answered} answered, {failed} failed, {} writes", writes.len());
            assert!(findings.is_clean(), "{service}: {findings}");
            failed
        });
        [failed[0], failed[1] + failed[2]]
    }
}

fn tenant(nodes: &Nodes, host: SocketAddr, name: &str) -> Launch {
    let launch = Launch::new(NODE).args(["tenant", name]).args([nodes.path("socket")]);
    launch.args([host.to_string()]).args([nodes.path(name)]).log_to(nodes.path("tenants.log"))
}
