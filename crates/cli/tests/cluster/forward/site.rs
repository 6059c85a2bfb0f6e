//! grpcio's processes, the host that forwards to them, and a caller.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use oncue::{Config, Host, Secret};
use oncue_rig::{Launch, Process, Scratch};
use oncue_testing::{PYTHON, free_address, wait_until};
use oncue_tonic::{Channel, Schema};
use oncue_tonic_fixture::notes_client::NotesClient;
use oncue_tonic_fixture::{DESCRIPTORS, Note};
use tokio::runtime::Runtime;
use tonic::{Request, Status};

use crate::support::{ONCUE, oncue, printed};

const SERVER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/forward/server.py");
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);

pub(crate) struct Site {
    pub(crate) servers: Vec<Process>,
    pub(crate) host: Process,
    pub(crate) address: SocketAddr,
    pub(crate) http: SocketAddr,
    pub(crate) runtime: Runtime,
    pub(crate) caller: Host,
    pub(crate) notes: Notes,
    folder: Scratch,
}

#[derive(Clone, Copy)]
pub(crate) struct Plan<'a> {
    pub(crate) processes: usize,
    pub(crate) slots: usize,
    pub(crate) has_health: bool,
    /// With them, `Peek` is a read.
    pub(crate) has_descriptors: bool,
    pub(crate) flags: &'a [&'a str],
}

pub(crate) const PLAIN: Plan =
    Plan { processes: 1, slots: 4, has_health: false, has_descriptors: false, flags: &[] };

impl Site {
    /// Returns once a call has been answered.
    pub(crate) fn start(plan: Plan) -> Self {
        Self::start_with_secret(plan, None)
    }

    pub(crate) fn start_with_secret(plan: Plan, secret: Option<PathBuf>) -> Self {
        let folder = Scratch::new().unwrap();
        let path = |name| folder.path().join(name).display().to_string();
        match secret {
            Some(secret) => _ = std::fs::copy(secret, path("secret")).unwrap(),
            None => _ = printed(oncue(&["secret", "new", &path("secret")])),
        }
        std::fs::write(path("notes.bin"), DESCRIPTORS).unwrap();
        let addresses = Vec::from_iter((0..plan.processes).map(|_| free_address().to_string()));
        let slots = plan.slots.to_string();
        let servers = Vec::from_iter(addresses.iter().map(|address| {
            let launch = Launch::new(PYTHON).args([SERVER, address, &slots, &path("")]);
            launch.args(plan.has_health.then_some("health")).spawn().unwrap()
        }));
        // A port that is held for TCP may be given to another test's UDP socket. So the host takes
        // a port that the kernel never gives out, at an address that no other test has.
        let http = free_address();
        let [high, low] = http.port().to_be_bytes();
        let address = SocketAddr::from(([127, 254, high, low], 7399));
        let flags = format!(
            "host --listen {address} --http {http} --slots {slots} --forward notes.Notes={}",
            addresses.join(",")
        );
        let launch = Launch::new(ONCUE).args(flags.split(' ')).args(plan.flags);
        let launch = launch
            .args(plan.has_descriptors.then(|| format!("--descriptors={}", path("notes.bin"))));
        let host = launch.args(["--secret-file", &path("secret")]).spawn().unwrap();

        let secret = Secret::load(path("secret")).unwrap();
        let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
        let caller = Host::bind(config).unwrap().start().unwrap();
        let schema = if plan.has_descriptors { schema() } else { Schema::default() };
        let shard = caller.client().shard(&[address]).unwrap();
        let notes = Notes(NotesClient::new(Channel::new(&caller.client(), &schema, shard)));
        let runtime = Runtime::new().unwrap();
        let site = Self { servers, host, address, http, runtime, caller, notes, folder };
        site.await_answers_from(plan.processes);
        site
    }

    /// Waits until so many different processes have answered.
    pub(crate) fn await_answers_from(&self, processes: usize) {
        let mut seen = std::collections::HashSet::new();
        wait_until("the servers answer", || {
            let asked = self.notes.peek("who 0", Duration::from_secs(1));
            seen.extend(self.runtime.block_on(asked));
            seen.len() == processes
        });
    }

    pub(crate) fn put(&self, text: &str) -> Result<String, Status> {
        self.runtime.block_on(self.notes.put(text, PATIENCE))
    }

    /// Puts a note that is sent again for as long as it is refused, since a loaded machine can make
    /// a server seem to pause.
    pub(crate) fn insist(&self, text: &str) -> Result<String, Status> {
        let mut outcome = Err(Status::unavailable(""));
        wait_until("a call is taken", || {
            outcome = self.put(text);
            !outcome.as_ref().is_err_and(|it| it.code() == tonic::Code::Unavailable)
        });
        outcome
    }

    pub(crate) fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// How often the servers have begun each text.
    pub(crate) fn runs(&self) -> HashMap<String, usize> {
        let mut runs = HashMap::new();
        let ran = std::fs::read_to_string(self.file("ran")).unwrap();
        ran.lines().for_each(|text| *runs.entry(text.into()).or_default() += 1);
        runs
    }

    pub(crate) fn await_run(&self, text: &str) {
        wait_until(text, || self.runs().contains_key(text));
    }
}

pub(crate) fn schema() -> Schema {
    Schema::new(DESCRIPTORS).unwrap()
}

#[derive(Clone)]
pub(crate) struct Notes(pub(crate) NotesClient<Channel>);

impl Notes {
    pub(crate) fn put(
        &self,
        text: &str,
        timeout: Duration,
    ) -> impl Future<Output = Result<String, Status>> + use<> {
        let (mut client, request) = (self.0.clone(), request(text, timeout));
        async move { Ok(String::from_utf8(client.put(request).await?.into_inner().text).unwrap()) }
    }

    pub(crate) fn peek(
        &self,
        text: &str,
        timeout: Duration,
    ) -> impl Future<Output = Result<String, Status>> + use<> {
        let (mut client, request) = (self.0.clone(), request(text, timeout));
        async move { Ok(String::from_utf8(client.peek(request).await?.into_inner().text).unwrap()) }
    }
}

pub(crate) fn request(text: &str, timeout: Duration) -> Request<Note> {
    let mut request = Request::new(Note { text: text.into() });
    request.set_timeout(timeout);
    request
}
