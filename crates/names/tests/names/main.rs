//! Real hosts that come and go under load, found through a real etcd, file and DNS server.
//!
//! A loaded machine may stop any thread for long, so calls are given long. They check what
//! happens, not how fast. `examples/lanternway` does the same with processes and real deadlines.

mod dns;
mod etcd;
mod file;
mod outlasting;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::JoinHandle;
use std::time::Duration;

use oncue::{Client, Config, Cores, Failure, Host, Method, Service};
use oncue_names::{Hosts, Names, Shards};
use oncue_testing::wait_until;

const PATIENCE: Duration = Duration::from_secs(30);
const CALLS_A_PAGE: u64 = 32;

const NEGATE: Method<u64, u64> = Method::read("leaf", "negate");

fn config(listen: &str) -> Config {
    let config = Config::new(listen.parse().unwrap());
    Config { core_wait_max: PATIENCE, cores: Cores::Floating(1), ..config }
}

fn caller() -> (Host, Client) {
    let host = Host::bind(config("127.0.0.1:0")).unwrap().start().unwrap();
    let client = host.client().with_timeout(PATIENCE);
    (host, client)
}

/// A host that fails any call for a key that is not its own, and has announced nothing.
fn unannounced_leaf_at(listen: &str, shards: Shards) -> Host {
    let leaf = Service::new("leaf").handle(NEGATE, move |_, key| {
        let stray = || Failure::Error(format!("{key} was sent to the wrong host"));
        shards.holds(key.to_le_bytes()).then_some(!key).ok_or_else(stray)
    });
    oncue_testing::rebind(|| Host::bind(config(listen))).service(leaf).start().unwrap()
}

/// The same, but it has said which shards it has, as a host does that others list.
fn leaf_at(listen: &str, shards: Shards) -> Host {
    let host = unannounced_leaf_at(listen, shards.clone());
    drop(Names::dns("").announce("leaf", host.address(), shards).unwrap());
    host
}

fn leaf(shards: Shards) -> Host {
    leaf_at("127.0.0.1:0", shards)
}

fn wait_until_called(host: &Host) {
    let before = host.stats().calls_answered;
    wait_until("the host is called", || host.stats().calls_answered > before);
}

#[track_caller]
fn wait_until_found<'a>(hosts: &Hosts, expected: impl IntoIterator<Item = &'a Host>) {
    let mut expected: Vec<SocketAddr> = expected.into_iter().map(Host::address).collect();
    expected.sort();
    wait_until("the caller knows just those hosts", || hosts.addresses() == expected);
}

/// Pages of reads without pause. Every one must be answered, and rightly.
struct Load {
    is_stopped: Arc<AtomicBool>,
    pages: Arc<AtomicU64>,
    thread: JoinHandle<()>,
}

impl Load {
    fn start(client: &Client, hosts: &Hosts) -> Self {
        let (is_stopped, pages) = (Arc::<AtomicBool>::default(), Arc::<AtomicU64>::default());
        let own = (client.clone(), hosts.clone(), Arc::clone(&is_stopped), Arc::clone(&pages));
        let thread = std::thread::spawn(move || {
            let (client, hosts, is_stopped, pages) = own;
            while !is_stopped.load(Relaxed) {
                read_page(&client, &hosts, pages.fetch_add(1, Relaxed));
            }
        });
        Self { is_stopped, pages, thread }
    }

    fn wait_for_more_pages(&self) {
        let enough = self.pages.load(Relaxed) + 20;
        let has_ended = || self.thread.is_finished();
        wait_until("pages go on", || self.pages.load(Relaxed) >= enough || has_ended());
        assert!(!has_ended(), "a read failed");
    }

    fn finish(self) {
        self.wait_for_more_pages();
        self.is_stopped.store(true, Relaxed);
        self.thread.join().expect("no read fails");
    }
}

fn read_page(client: &Client, hosts: &Hosts, number: u64) {
    let keys = number * CALLS_A_PAGE..(number + 1) * CALLS_A_PAGE;
    let shards = Vec::from_iter(keys.clone().map(|key| hosts.for_key(key.to_le_bytes()).unwrap()));
    let outcomes = pollster::block_on(client.fan_out(NEGATE, shards.iter().zip(keys.clone())));
    for (key, outcome) in keys.zip(outcomes) {
        assert_eq!(outcome.into_result(), Ok(!key));
    }
}
