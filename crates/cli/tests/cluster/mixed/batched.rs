//! Pages of batched reads and writes to three leaves, each of which has two of three shards.
//!
//! The leaves record each write that they run, and that record is held against what the callers
//! were told. A leaf that restarts may be a release that takes no batches.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{
    Client, Config, Cores, ErrorKind, Failure, Host, Method, Outcome, Part, Secret, Service,
    Serving, Shard,
};
use oncue_rig::{Launch, Process};
use oncue_testing::{free_address, wait_until};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

/// Each answers with its request and the number of its leaf.
const PEEK: Method<Vec<u8>, Vec<u8>> = Method::read("leaf", "peek");
const PUT: Method<Vec<u8>, Vec<u8>> = Method::write("leaf", "put");
const LEAVES: usize = 3;
const ORDERS: &str = "ONCUE_BATCHED_LEAF";

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    ChangeRelease,
}

/// A write's ID, and whether it is known to have run, or not to have.
type Told = (u64, Option<bool>);

pub(super) struct Batched {
    leaves: Vec<(Process, SocketAddr)>,
    caller: Host,
    pages: JoinHandle<Vec<Told>>,
    is_over: Arc<AtomicBool>,
    faults: [Fault; 3],
    round: usize,
    random: SmallRng,
    folder: TempDir,
}

fn config(folder: &Path, address: SocketAddr) -> Config {
    let (secret, cores) = (Secret::load(folder.join("secret")).unwrap(), Cores::Floating(2));
    Config { secret, cores, core_wait_max: Duration::from_millis(10), ..Config::new(address) }
}

fn id_of(request: &[u8]) -> u64 {
    u64::from_le_bytes(*request.first_chunk().unwrap())
}

/// It does nothing unless [`Batched`] starts it as a process of its own.
#[test]
fn leaf() {
    let Ok(orders) = std::env::var(ORDERS) else { return };
    let [number, address, folder] = orders.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!() };
    let (number, folder) = (number.parse::<u8>().unwrap(), Path::new(folder));
    let record = File::options().append(true).open(folder.join("ran")).unwrap();
    let answer = move |request: Vec<u8>, record: Option<&File>| {
        if rand::random_bool(0.02) {
            return Err(Failure::Busy);
        }
        record.inspect(|it| (&**it).write_all(&request[..8]).unwrap());
        let is_bad = id_of(&request).is_multiple_of(50);
        if is_bad {
            Err(Failure::Error("bad".into()))
        } else {
            Ok([request, vec![number]].concat())
        }
    };
    let service = Service::new("leaf");
    let service = if folder.join(format!("old-{number}")).exists() {
        let service = service.handle(PEEK, move |_, request| answer(request, None));
        service.handle(PUT, move |_, request| answer(request, Some(&record)))
    } else {
        let service = service.handle(PEEK.batched(), move |_, request| answer(request, None));
        service.handle_batch(PUT.batched(), 5, move |_, requests| {
            requests.into_iter().map(|request| answer(request, Some(&record))).collect()
        })
    };
    let (address, shards) = (address.parse().unwrap(), LEAVES as u32);
    let _serving = Serving::new(
        address,
        "leaf",
        shards,
        [0, 1].map(|it| (u32::from(number) + it) % shards).into(),
    );
    let _host = Host::bind(config(folder, address)).unwrap().service(service).start().unwrap();
    std::io::stdin().lines().count();
}

impl Batched {
    pub(super) fn start() -> Self {
        // It draws from a generator of its own, so that a seed gives the store the same faults.
        let mut random = SmallRng::seed_from_u64(oncue_testing::seed());
        let (folder, is_over) = (TempDir::new().unwrap(), Arc::new(AtomicBool::new(false)));
        Secret::generate().save(folder.path().join("secret")).unwrap();
        File::create(folder.path().join("ran")).unwrap();
        let leaves = Vec::from_iter((0..LEAVES).map(|number| {
            // As for a forwarded service, this is an address that no other test has.
            let [high, low] = free_address().port().to_be_bytes();
            let address = SocketAddr::from(([127, 254, high, low], 7399));
            let orders = format!("{ORDERS}={number} {address} {}", folder.path().display());
            let launch = Launch::new("env").args([orders]).args(std::env::current_exe()).piped();
            (launch.args(["--exact", "mixed::batched::leaf"]).spawn().unwrap(), address)
        }));
        let anywhere = ([127, 0, 0, 1], 0).into();
        let caller = Host::bind(config(folder.path(), anywhere)).unwrap().start().unwrap();
        let (client, addresses) = (caller.client(), Vec::from_iter(leaves.iter().map(|it| it.1)));
        // The caller takes every leaf to have every shard, so a third of its choices are declined.
        let shard = client.shard(&addresses).unwrap();
        let shards = [0, 1, 2].map(|it| shard.clone().asking_for(Part::new("leaf", 3, it)));
        let (own, has_ended) = (SmallRng::from_rng(&mut random), Arc::clone(&is_over));
        let pages = std::thread::spawn(move || build_pages(&client, &shards, own, &has_ended));
        let faults = [Fault::Kill, Fault::Pause, Fault::ChangeRelease];
        let this = Self { leaves, caller, pages, is_over, faults, round: 0, random, folder };
        (0..LEAVES).for_each(|leaf| this.await_answers_from(leaf));
        this
    }

    fn await_answers_from(&self, leaf: usize) {
        let client = self.caller.client().with_timeout(Duration::from_secs(1));
        let shard = client.shard(&[self.leaves[leaf].1]).unwrap();
        wait_until("a leaf answers a whole page", || {
            let page = client.fan_out(PEEK.batched(), (0..8).map(|_| (&shard, vec![1; 8])));
            block_on(page).into_iter().all(|it| it.into_result().is_ok())
        });
    }

    /// Returns once the leaf answers again.
    pub(super) fn suffer_a_fault(&mut self) {
        let fault = super::deal(&mut self.faults, self.round, &mut self.random);
        self.round += 1;
        let leaf = self.random.random_range(..LEAVES);
        let length = Duration::from_millis(self.random.random_range(0..1000));
        println!("batched leaf {leaf}: {fault:?}, for {length:?}");
        let (process, old) =
            (&mut self.leaves[leaf].0, self.folder.path().join(format!("old-{leaf}")));
        match fault {
            Fault::Pause => process.pause(),
            Fault::Kill | Fault::ChangeRelease => process.kill(),
        }
        if matches!(fault, Fault::ChangeRelease) && fs::remove_file(&old).is_err() {
            File::create(old).unwrap();
        }
        sleep(length);
        match fault {
            Fault::Pause => process.resume(),
            Fault::Kill | Fault::ChangeRelease => process.restart().unwrap(),
        }
        self.await_answers_from(leaf);
    }

    pub(super) fn check(self) {
        self.is_over.store(true, Relaxed);
        let (writes, mut runs) = (self.pages.join().unwrap(), HashMap::<_, usize>::new());
        let ran = fs::read(self.folder.path().join("ran")).unwrap();
        ran.chunks(8).for_each(|id| *runs.entry(id_of(id)).or_default() += 1);
        for &(id, has_run) in &writes {
            let count = runs.get(&id).copied().unwrap_or(0);
            let is_allowed = has_run.map_or(count <= 1, |it| count == usize::from(it));
            assert!(is_allowed, "write {id} ran {count} times, and its caller heard {has_run:?}");
        }
        let counts = [Some(true), Some(false), None]
            .map(|told| writes.iter().filter(|it| it.1 == told).count());
        println!("the batched writes that ran, did not and may have: {counts:?}");
        let calls = self.caller.stats().calls;
        let batches = calls.iter().find(|it| it.method == "put[]").unwrap();
        assert!(counts[0] > 0 && batches.responses > batches.errors.values().sum());
    }
}

fn build_pages(
    client: &Client,
    shards: &[Shard; LEAVES],
    mut random: SmallRng,
    is_over: &AtomicBool,
) -> Vec<Told> {
    let (mut writes, mut ids) = (Vec::new(), 0u64..);
    while !is_over.load(Relaxed) {
        let timeout = Duration::from_millis([3, 20, 200][random.random_range(0..3)]);
        let (mut page, mut calls) = (client.with_timeout(timeout).page(), Vec::new());
        for id in ids.by_ref().take(random.random_range(1..100)) {
            let padding = vec![7; [0, 0, 30, 3000][random.random_range(0..4)]];
            let request = [&id.to_le_bytes()[..], &padding].concat();
            let (shard, is_write) = (random.random_range(..LEAVES), random.random());
            let method = if is_write { PUT } else { PEEK }.batched();
            let handle = page.call(&shards[shard], method, request.clone());
            calls.push((handle, request, shard, is_write));
        }
        // Some pages are given up in the middle.
        let patience = if random.random_bool(0.1) { Duration::from_micros(300) } else { timeout };
        block_on(page.until(oncue::now() + patience));
        for (handle, request, shard, is_write) in calls {
            let id = id_of(&request);
            let has_run = match page.take(handle).outcome {
                Outcome::Response(Ok(answer)) => {
                    let (&leaf, echo) = answer.split_last().unwrap();
                    assert!(echo == request && !id.is_multiple_of(50), "{id} got another's answer");
                    assert_ne!((usize::from(leaf) + 2) % LEAVES, shard, "{id} ran at a stranger");
                    Some(true)
                }
                Outcome::Response(Err(error)) => {
                    let is_own = error.kind == ErrorKind::Service && id.is_multiple_of(50);
                    assert!(is_own, "{id} failed: {error}");
                    Some(true)
                }
                Outcome::Busy(_) => Some(false),
                Outcome::Timeout => None,
            };
            writes.extend(is_write.then_some((id, has_run)));
        }
        drop(page);
        sleep(Duration::from_millis(10));
    }
    writes
}

#[test]
fn batches_keep_their_promises_through_faults() {
    let mut batched = Batched::start();
    let rounds = std::env::var("ONCUE_ROUNDS").map_or(6, |it| it.parse().unwrap());
    (0..rounds).for_each(|_| batched.suffer_a_fault());
    batched.check();
}
