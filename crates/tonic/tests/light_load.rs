//! A light load with the default settings, on a server that is short of CPU, beside the same load
//! on tonic's own transport. Both run at once and get the same pages, so they meet the same noise.

use std::io::{BufRead, BufReader, stdin};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, process};

use futures_util::future::join_all;
use futures_util::stream::Empty;
use oncue::{Config, Host, Method, Outcome, Secret, Service};
use oncue_testing::{Need, cpu_cgroup_root, require};
use oncue_tonic_fixture::Note;
use oncue_tonic_fixture::notes_client::NotesClient;
use oncue_tonic_fixture::notes_server::{Notes, NotesServer};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Endpoint, Server};
use tonic::{Request, Response, Status, Streaming};

const RANK: Method<u64, u64> = Method::read("leaf", "rank");
const SECRET_FILE: &str = "ONCUE_LEAF_SECRET_FILE";
const CGROUP: &str = "ONCUE_LEAF_CGROUP";

/// Together a quarter of one CPU.
const PAGES_A_SECOND: f64 = 60.0;
const CALLS: u64 = 20;
const WORK: Duration = Duration::from_micros(200);

const PAGES: usize = 900;
const TIMEOUT: Duration = Duration::from_millis(20);

fn config(secret_file: &Path) -> Config {
    let secret = Secret::load(secret_file).unwrap();
    Config { secret, ..Config::new("127.0.0.1:0".parse().unwrap()) }
}

fn work<T>(answer: T) -> T {
    let started = Instant::now();
    while started.elapsed() < WORK {}
    answer
}

struct Plain;

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Notes for Plain {
    type FollowStream = Empty<Result<Note, Status>>;
    type ChatStream = Self::FollowStream;

    async fn get(&self, request: Request<Note>) -> Reply<Note> {
        Ok(Response::new(work(request.into_inner())))
    }

    async fn peek(&self, request: Request<Note>) -> Reply<Note> {
        self.get(request).await
    }

    async fn put(&self, request: Request<Note>) -> Reply<Note> {
        self.get(request).await
    }

    async fn follow(&self, _: Request<Note>) -> Reply<Self::FollowStream> {
        Err(Status::unimplemented("no page streams"))
    }

    async fn chat(&self, _: Request<Streaming<Note>>) -> Reply<Self::ChatStream> {
        Err(Status::unimplemented("no page streams"))
    }
}

/// It does nothing unless a test below starts it as a process of its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leaf() {
    let Some(cgroup) = env::var_os(CGROUP) else { return };
    fs::write(Path::new(&cgroup).join("cgroup.procs"), process::id().to_string()).unwrap();
    if let Some(secret_file) = env::var_os(SECRET_FILE) {
        let service = Service::new("leaf").handle(RANK, |_, query| Ok(work(!query)));
        let host = Host::bind(config(secret_file.as_ref())).unwrap().service(service);
        let host = host.start().unwrap();
        println!("\naddress {}", host.address());
        stdin().lines().count();
    } else {
        let incoming = TcpIncoming::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        println!("\naddress {}", incoming.local_addr().unwrap());
        let (service, incoming) = (NotesServer::new(Plain), incoming.with_nodelay(Some(true)));
        tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
        stdin().lines().count();
    }
}

/// A server in a cgroup of its own.
struct Leaf {
    process: Child,
    cgroup: PathBuf,
}

impl Leaf {
    /// With a secret it is oncue's, and otherwise tonic's.
    fn start(secret_file: Option<&Path>, cpus: f64) -> (Self, SocketAddr) {
        let name = format!("oncue-test-{}-{cpus}-{}", process::id(), secret_file.is_some());
        let cgroup = cpu_cgroup_root().join(name);
        fs::create_dir(&cgroup).unwrap();
        let set = |name| fs::write(cgroup.join(name), (cpus * 100_000.0).to_string());
        set("cpu.max").or_else(|_| set("cpu.cfs_quota_us")).unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", "leaf", "--nocapture"]).env(CGROUP, &cgroup);
        command.envs(secret_file.map(|it| (SECRET_FILE, it)));
        let process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut leaf = Self { process, cgroup };
        let mut lines = BufReader::new(leaf.process.stdout.as_mut().unwrap()).lines();
        let address = lines.find_map(|line| line.unwrap().strip_prefix("address ")?.parse().ok());
        (leaf, address.expect("the leaf started"))
    }
}

impl Drop for Leaf {
    fn drop(&mut self) {
        self.process.wait().unwrap();
        fs::remove_dir(&self.cgroup).unwrap();
    }
}

/// The pages that oncue and tonic lose, when each one's server may use so many `cpus`.
async fn pages_lost(cpus: f64) -> [usize; 2] {
    let folder = tempfile::tempdir().unwrap();
    let secret_file = folder.path().join("secret");
    Secret::generate().save(&secret_file).unwrap();
    let [(_ours, ours), (_theirs, theirs)] =
        [Some(&*secret_file), None].map(|it| Leaf::start(it, cpus));
    let host = Host::bind(config(&secret_file)).unwrap().start().unwrap();
    let client = host.client().with_timeout(TIMEOUT);
    let shard = client.shard(&[ours]).unwrap();
    let endpoint = Endpoint::from_shared(format!("http://{theirs}")).unwrap();
    let notes = NotesClient::new(endpoint.connect().await.unwrap());

    let (mut random, mut at) = (StdRng::seed_from_u64(1), tokio::time::Instant::now());
    let mut pages = [Vec::new(), Vec::new()];
    for _ in 0..PAGES {
        at += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / PAGES_A_SECOND);
        tokio::time::sleep_until(at).await;
        let (client, shard, notes) = (client.clone(), shard.clone(), notes.clone());
        pages[0].push(tokio::spawn(async move {
            let outcomes =
                client.fan_out(RANK, Vec::from_iter((0..CALLS).map(|it| (&shard, it)))).await;
            outcomes.into_iter().eq((0..CALLS).map(|query| Outcome::Response(Ok(!query))))
        }));
        pages[1].push(tokio::spawn(async move {
            let call = async |_| notes.clone().get(Note::default()).await.is_ok();
            let started = Instant::now();
            let calls = tokio::time::timeout(TIMEOUT, join_all((0..CALLS).map(call))).await;
            // A timer that fires late lets answers pass that came after the deadline.
            calls.is_ok_and(|answered| !answered.contains(&false)) && started.elapsed() <= TIMEOUT
        }));
    }
    let mut lost = [0; 2];
    for (lost, pages) in lost.iter_mut().zip(pages) {
        *lost = join_all(pages).await.into_iter().filter(|it| !it.as_ref().unwrap()).count();
    }
    lost
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_light_load_under_a_quota_of_half_a_cpu_loses_about_as_few_pages_as_on_tonic() {
    if require(Need::CpuQuota) {
        let [ours, theirs] = pages_lost(0.5).await;
        // A stall that meets only one of the servers costs it several pages in a row.
        let chance = theirs / 4 + PAGES / 40;
        assert!(ours <= theirs + chance, "{ours} of {PAGES} pages were lost, against {theirs}");
    }
}

/// Under a quota of half a CPU, and on floating threads. One page in a hundred is left to chance.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "known bug, at times: a-cpu-quota-costs-more-pages-than-on-tonic"]
async fn a_light_load_loses_no_more_pages_than_on_tonic() {
    for cpus in [0.5, 2.0] {
        if require(Need::CpuQuota) {
            let [ours, theirs] = pages_lost(cpus).await;
            assert!(ours <= theirs + PAGES / 100, "{cpus} CPUs: {ours} lost, against {theirs}");
        }
    }
}
