//! Seeds, node processes and client threads.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{SystemTime, UNIX_EPOCH};

use oncue::Secret;
use oncue_rig::{Launch, Process, Scratch};
use oncue_testing::wait_until;
use rand::SeedableRng;
use rand::rngs::SmallRng;

const LOG_LINES_SHOWN: usize = 20;
const SECRET_FILE: &str = "secret";

/// The source of all of a test's choices. It prints its seed, which a failed test then shows.
pub fn random() -> SmallRng {
    SmallRng::seed_from_u64(oncue_testing::seed())
}

/// The clock of every record.
pub fn now_ns() -> u64 {
    oncue::now().as_nanos()
}

/// Bytes in which a piece that is out of place, or belongs to another `id`, shows.
pub fn pattern(id: u32, bytes: usize) -> Vec<u8> {
    let word =
        |at: u64| (at << 32 | u64::from(id)).wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes();
    let words: Vec<_> = (1..=bytes.div_ceil(8) as u64).map(|at| word(at).to_le_bytes()).collect();
    words.as_flattened()[..bytes].to_vec()
}

/// A test's processes and their folder. None may end unless the test kills it.
pub struct Nodes {
    processes: Vec<Process>,
    killed: Vec<bool>,
    scratch: Scratch,
}

impl Default for Nodes {
    fn default() -> Self {
        let nodes =
            Self { processes: Vec::new(), killed: Vec::new(), scratch: Scratch::new().unwrap() };
        Secret::of_this_process().save(nodes.path(SECRET_FILE)).unwrap();
        nodes
    }
}

impl Nodes {
    /// A path in the test's folder.
    pub fn path(&self, name: &str) -> PathBuf {
        self.scratch.path().join(name)
    }

    /// Starts the next node, with the same secret as the test's own hosts.
    pub fn add(&mut self, launch: Launch) {
        let launch = launch.args(["--secret"]).args([self.path(SECRET_FILE)]);
        self.processes.push(launch.piped().log_to(self.log(self.processes.len())).spawn().unwrap());
        self.killed.push(false);
    }

    /// A node's process.
    pub fn process(&self, node: usize) -> &Process {
        &self.processes[node]
    }

    /// Kills a node without warning.
    pub fn kill(&mut self, node: usize) {
        self.assert_none_crashed();
        self.killed[node] = true;
        self.processes[node].kill();
    }

    /// Waits until a node ends by itself. From then on it counts as killed.
    pub fn await_exit(&mut self, node: usize) -> Option<i32> {
        self.killed[node] = true;
        wait_until("the node exits", || self.processes[node].exit_status().is_some());
        self.processes[node].wait().code()
    }

    /// Starts a killed node again.
    pub fn restart(&mut self, node: usize) {
        assert!(std::mem::take(&mut self.killed[node]), "node {node} was not killed");
        self.processes[node].restart().unwrap();
    }

    /// A way to set a node's wall clock this many seconds from the right time. One for each life.
    pub fn take_clock(&mut self, node: usize) -> impl FnMut(i64) + use<> {
        let process = &mut self.processes[node];
        let mut orders = process.take_stdin().unwrap();
        let mut readings = BufReader::new(process.take_stdout().unwrap()).lines();
        move |offset_seconds| {
            writeln!(orders, "{offset_seconds}").unwrap();
            let reading: i64 = readings.next().unwrap().unwrap().parse().unwrap();
            let right = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64;
            assert!((reading - right - offset_seconds).abs() < 600, "the clock did not jump");
        }
    }

    /// Waits for `condition`, and fails at once if a node crashes meanwhile.
    #[track_caller]
    pub fn wait_until(&mut self, what: &str, mut condition: impl FnMut() -> bool) {
        wait_until(what, || {
            self.assert_none_crashed();
            condition()
        });
    }

    fn assert_none_crashed(&mut self) {
        for (node, process) in self.processes.iter_mut().enumerate() {
            let crash = process.exit_status().filter(|_| !self.killed[node]);
            assert!(crash.is_none(), "node {node} ended by itself, with {crash:?}");
        }
    }

    fn log(&self, node: usize) -> PathBuf {
        self.path(&format!("node{node}.log"))
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        for node in (0..self.processes.len()).filter(|_| thread::panicking()) {
            let log = std::fs::read_to_string(self.log(node)).unwrap_or_default();
            let skipped = log.lines().count().saturating_sub(LOG_LINES_SHOWN);
            log.lines().skip(skipped).for_each(|line| println!("node {node}: {line}"));
        }
    }
}

/// Tells a [`Crew`]'s threads when to end.
#[derive(Clone, Default)]
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// Whether it is time.
    pub fn is_due(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// Threads that run until they are told to stop, which dropping this does too.
#[derive(Default)]
pub struct Crew {
    stop: Stop,
    threads: Vec<JoinHandle<()>>,
}

impl Crew {
    /// Adds a thread.
    pub fn spawn(&mut self, work: impl FnOnce(Stop) + Send + 'static) {
        let stop = self.stop.clone();
        self.threads.push(thread::spawn(move || work(stop)));
    }

    /// Fails if a thread has.
    pub fn assert_running(&self) {
        assert!(!self.threads.iter().any(JoinHandle::is_finished), "a client failed; see above");
    }

    /// Stops the threads, and fails if one has panicked or is stuck in a call.
    pub fn finish(&mut self) {
        self.stop.0.store(true, Relaxed);
        wait_until("every call has an outcome", || {
            self.threads.iter().all(JoinHandle::is_finished)
        });
        for thread in self.threads.drain(..) {
            assert!(thread.join().is_ok(), "a client failed; see above");
        }
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.stop.0.store(true, Relaxed);
    }
}
