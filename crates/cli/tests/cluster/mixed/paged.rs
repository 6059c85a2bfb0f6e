//! Pages through a gRPC gateway, each with reads of a cache and calls of the forwarded service.
//!
//! The reads join their cache's journal, and the writes are held against the servers' record.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread::sleep;
use std::time::Duration;

use oncue_cache::Item;
use oncue_faults::doors::{self, Ended, Said};
use oncue_faults::now_ns;
use oncue_grpc_gateway::messages::{Busy, Call, Outcome, Page, Read};
use oncue_rig::Process;
use oncue_testing::wait_until;
use oncue_tonic_fixture::Note;
use prost::Message;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tonic::Code;
use tonic::transport::Channel;

use super::journal::{Journal, KINDS, LISTS, REGISTERS, Sort};
use crate::forward::site::Site;
use crate::page_method::{connect, send, start_gateway};
use crate::support::Cluster;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    CleanStop,
    None,
}

pub(super) struct Paged {
    gateway: Process,
    pub(super) address: std::net::SocketAddr,
    state: Arc<State>,
    /// Each gives its writes, with their codes.
    builders: Vec<JoinHandle<Vec<(String, Code)>>>,
    faults: [Fault; 4],
    round: usize,
    random: SmallRng,
}

#[derive(Default)]
struct State {
    /// A gateway is one client of the store for as long as it runs.
    restarts: AtomicU32,
    hits: AtomicU32,
    is_over: AtomicBool,
}

impl Paged {
    /// `site` must have the cluster's secret.
    pub(super) fn start(cluster: &Cluster, site: &Site, journals: &[Arc<Journal>]) -> Self {
        let mut random = SmallRng::seed_from_u64(!oncue_testing::seed());
        let caches = KINDS.map(|kind| format!("--cache {}", kind.name)).join(" ");
        let (host, descriptors) = (site.address, site.file("notes.bin").display().to_string());
        let flags = format!("{caches} --service notes.Notes={host} --descriptors {descriptors}");
        let ((gateway, address), state) = (start_gateway(cluster, &flags), Arc::<State>::default());
        let builders = Vec::from_iter(journals.iter().map(|journal| {
            let (journal, state) = (Arc::clone(journal), Arc::clone(&state));
            let random = SmallRng::from_rng(&mut random);
            site.runtime
                .spawn(async move { build(connect(address), &journal, &state, random).await })
        }));
        let faults = [Fault::Kill, Fault::Pause, Fault::CleanStop, Fault::None];
        Self { gateway, address, state, builders, faults, round: 0, random }
    }

    pub(super) fn suffer_a_fault(&mut self) {
        let fault = super::deal(&mut self.faults, self.round, &mut self.random);
        self.round += 1;
        let length = Duration::from_millis(self.random.random_range(0..2000));
        println!("the gRPC gateway: {fault:?}, after and for {length:?}");
        sleep(length);
        match fault {
            Fault::Kill => self.gateway.kill(),
            Fault::CleanStop => {
                self.gateway.terminate();
                assert!(self.gateway.wait().success());
            }
            Fault::Pause => {
                self.gateway.pause();
                sleep(length);
                return self.gateway.resume();
            }
            Fault::None => return,
        }
        self.state.restarts.fetch_add(1, SeqCst);
        self.gateway.restart().unwrap();
    }

    pub(super) fn await_progress(&mut self) {
        let goal = self.state.hits.load(SeqCst) + 100;
        wait_until("pages read the store", || {
            assert_eq!(self.gateway.exit_status(), None, "the gRPC gateway ended by itself");
            self.state.hits.load(SeqCst) >= goal
        });
    }

    /// Stops the builders, and gives their writes.
    pub(super) fn finish(self, site: &Site) -> Vec<(String, Code)> {
        self.state.is_over.store(true, SeqCst);
        let ended = self.builders.into_iter().map(|it| site.runtime.block_on(it).unwrap());
        let writes = Vec::from_iter(ended.flatten());
        let answered = writes.iter().filter(|it| it.1 == Code::Ok).count();
        let hits = self.state.hits.load(SeqCst);
        println!("pages had {hits} hits, and {answered} answers to {} writes", writes.len());
        assert!(answered > 0);
        writes
    }
}

async fn build(
    channel: Channel,
    journal: &Journal,
    state: &State,
    mut random: SmallRng,
) -> Vec<(String, Code)> {
    let (mut writes, mut client) = (Vec::new(), (0, journal.new_id()));
    while !state.is_over.load(SeqCst) {
        let (page, texts) = draw(journal, &mut random);
        let (restarts, start_ns) = (state.restarts.load(SeqCst), now_ns());
        // Some are given up at any stage.
        let patience = if random.random_bool(0.1) { random.random_range(0..20) } else { 100_000 };
        let sent = send(channel.clone(), page.clone());
        let sent = tokio::time::timeout(Duration::from_millis(patience), sent).await;
        let [calls, reads] = sent.unwrap_or([vec![None; texts.len()], Vec::new()]);
        let (end_ns, restarts_now) = (now_ns(), state.restarts.load(SeqCst));
        // A page that overlaps a restart could be of either gateway, and is then a client alone.
        if client.0 != restarts_now {
            client = (restarts, journal.new_id());
        }
        for (read, outcome) in page.reads.iter().zip(reads) {
            let key = String::from_utf8(read.key.to_vec()).unwrap();
            let call = match read.linearizable {
                true => doors::Call::LinearizableRead(key),
                false => doors::Call::Read(vec![key]),
            };
            let said = Said::Read(vec![item_of(outcome, state)]);
            journal.add(client.1, Sort::Native, &call, Ended { start_ns, end_ns, said });
        }
        for ((call, text), outcome) in page.calls.iter().zip(texts).zip(calls) {
            let code = outcome.map_or(Code::DeadlineExceeded, |it| code_of(call, &it));
            writes.extend(call.method.ends_with("Put").then_some((text, code)));
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    writes
}

/// A page, and the start of each call's text.
fn draw(journal: &Journal, random: &mut SmallRng) -> (Page, Vec<String>) {
    let (cache, keys) = (journal.kind.name, LISTS.chain(REGISTERS).choose_multiple(random, 12));
    let mut page = Page {
        timeout_us: [40_000, 500_000][random.random_range(0..2)],
        gather_ms: [0, 2, 1000][random.random_range(0..3)],
        priority: random.random_range(0..3),
        ..Page::default()
    };
    for key in keys.into_iter().map(|key| key.to_string().into()) {
        page.reads.push(Read { cache: cache.into(), key, linearizable: random.random_bool(0.1) });
    }
    let name = |_| format!("{:<100}", format!("sleep 1 page {cache} {}", journal.new_id()));
    let texts = Vec::from_iter((0..random.random_range(0..3)).map(name));
    for text in &texts {
        let text = text.clone() + &"x".repeat([0, 20_000][random.random_range(0..2)]);
        let method = format!("/notes.Notes/{}", ["Put", "Peek"][random.random_range(0..2)]);
        let request = Note { text: text.into() }.encode_to_vec().into();
        page.calls.push(Call { method, request, ..Call::default() });
    }
    (page, texts)
}

fn code_of(call: &Call, outcome: &Outcome) -> Code {
    let code = Code::from_i32(outcome.code as i32);
    assert!(code != Code::Ok || outcome.value == call.request, "a call got another's answer");
    assert!(outcome.busy() == Busy::None || code == Code::Unavailable, "{outcome:?}");
    code
}

fn item_of(outcome: Option<Outcome>, state: &State) -> oncue::Outcome<Option<Item>> {
    let Some(Outcome { code, value, flags, version, error, .. }) = outcome else {
        return oncue::Outcome::Timeout;
    };
    match Code::from_i32(code as i32) {
        Code::Ok => {
            state.hits.fetch_add(1, SeqCst);
            oncue::Outcome::Response(Ok(Some(Item { value: value.into(), flags, cas: version })))
        }
        Code::NotFound => oncue::Outcome::Response(Ok(None)),
        Code::Unavailable | Code::DeadlineExceeded => oncue::Outcome::Timeout,
        code => panic!("a read ended as {code:?}: {error}"),
    }
}
