//! Child processes that can be killed, paused and restarted, and that never outlive their parent.

use std::ffi::{OsStr, OsString};
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;

use crate::cleanup::OWNED;
use crate::cores::{core_set, usable_cores};
use crate::error::{Attempt, Result};
use crate::network::{Node, namespace};
use crate::sys;

/// How to start a process. By default it has no input, and shares this process's output.
#[derive(Clone, Debug)]
pub struct Launch {
    argv: Vec<OsString>,
    namespace: Option<String>,
    cores: Option<Vec<usize>>,
    piped: bool,
    log: Option<PathBuf>,
}

impl Launch {
    /// Runs `program`.
    pub fn new(program: impl AsRef<OsStr>) -> Launch {
        let argv = vec![program.as_ref().into()];
        Launch { argv, namespace: None, cores: None, piped: false, log: None }
    }

    /// Adds arguments.
    pub fn args(mut self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Launch {
        self.argv.extend(arguments.into_iter().map(|argument| argument.as_ref().into()));
        self
    }

    /// Runs it in the node's namespace, if that has one.
    pub fn on(self, node: &Node) -> Launch {
        Launch { namespace: node.namespace().map(String::from), ..self }
    }

    /// Keeps it to these cores.
    pub fn pinned(self, cores: &[usize]) -> Launch {
        Launch { cores: Some(cores.to_vec()), ..self }
    }

    /// Gives it pipes for its standard input and output.
    pub fn piped(self) -> Launch {
        Launch { piped: true, ..self }
    }

    /// Appends its standard error to a file.
    pub fn log_to(self, path: impl Into<PathBuf>) -> Launch {
        Launch { log: Some(path.into()), ..self }
    }

    /// A command line that starts the same process from outside the rig.
    pub fn argv(&self) -> Vec<String> {
        let mut argv = Vec::new();
        if let Some(namespace) = &self.namespace {
            argv.extend(["ip", "netns", "exec", namespace].map(String::from));
        }
        if let Some(cores) = &self.cores {
            let list: Vec<_> = cores.iter().map(usize::to_string).collect();
            argv.extend(["taskset".into(), "--cpu-list".into(), list.join(",")]);
        }
        argv.extend(self.argv.iter().map(|word| word.to_string_lossy().into_owned()));
        argv
    }

    /// Starts it.
    pub fn spawn(&self) -> Result<Process> {
        Ok(Process { launch: self.clone(), child: self.start()?, earlier_peak_rss_bytes: 0 })
    }

    fn start(&self) -> Result<Child> {
        let mut command = Command::new(&self.argv[0]);
        // In a group of its own it does not get the terminal's Ctrl-C: its owner ends it.
        command.args(&self.argv[1..]).process_group(0).stdin(Stdio::null());
        if self.piped {
            command.stdin(Stdio::piped()).stdout(Stdio::piped());
        }
        if let Some(path) = &self.log {
            let log = OpenOptions::new().create(true).append(true).open(path);
            command.stderr(log.to(format!("open {}", path.display()))?);
        }
        let namespace = self.namespace.as_deref().map(namespace::open).transpose()?;
        let cores = core_set(&self.cores.clone().unwrap_or_else(usable_cores))?;
        sys::confine(&mut command, namespace, cores);

        let mut owned = OWNED.lock();
        let child =
            spawn_from_lasting_thread(command).to(format!("run `{}`", self.argv().join(" ")))?;
        owned.children.insert(pid_of(&child));
        Ok(child)
    }
}

/// The kernel ties a child's life to the thread that forked it, not to that thread's process.
fn spawn_from_lasting_thread(command: Command) -> io::Result<Child> {
    type Order = (Command, SyncSender<io::Result<Child>>);
    static ORDERS: LazyLock<SyncSender<Order>> = LazyLock::new(|| {
        let (sender, orders) = sync_channel::<Order>(1);
        std::thread::spawn(move || {
            for (mut command, reply) in orders {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });
    let (reply, child) = sync_channel(1);
    ORDERS.send((command, reply)).expect("the spawning thread never ends");
    child.recv().expect("the spawning thread answers every order")
}

fn pid_of(child: &Child) -> Pid {
    Pid::from_raw(child.id().cast_signed())
}

/// The most memory that a live process has held.
pub fn peak_rss_bytes(pid: u32) -> Option<u64> {
    memory_bytes(pid, "VmHWM:")
}

pub(crate) fn memory_bytes(pid: u32, field: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// A child process. It is killed when this is dropped, and when its parent dies.
#[derive(Debug)]
pub struct Process {
    launch: Launch,
    child: Child,
    earlier_peak_rss_bytes: u64,
}

impl Process {
    /// The process ID of its latest life.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Kills it without warning, and waits until it is gone.
    pub fn kill(&mut self) {
        self.earlier_peak_rss_bytes = self.peak_rss_bytes();
        self.signal(Signal::SIGKILL);
        self.wait();
    }

    /// Asks it to stop, and lets it do so if it is paused.
    pub fn terminate(&self) {
        self.signal(Signal::SIGTERM);
        self.resume();
    }

    /// Freezes it.
    pub fn pause(&self) {
        self.signal(Signal::SIGSTOP);
    }

    /// Lets it run on after [`pause`](Process::pause).
    pub fn resume(&self) {
        self.signal(Signal::SIGCONT);
    }

    /// Kills it if it is alive, and starts it as it was first started.
    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        self.child = self.launch.start()?;
        Ok(())
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        let mut owned = OWNED.lock();
        let status = self.child.try_wait().expect("nothing else reaps this child")?;
        owned.children.remove(&pid_of(&self.child));
        Some(status)
    }

    /// Waits until it ends.
    pub fn wait(&mut self) -> ExitStatus {
        loop {
            if let Some(status) = self.exit_status() {
                return status;
            }
            // Waits without reaping, which happens only under the lock.
            let _ =
                waitid(Id::Pid(pid_of(&self.child)), WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT);
        }
    }

    /// The pipe to its input, once in each life of a [`piped`](Launch::piped) process.
    pub fn take_stdin(&mut self) -> Option<ChildStdin> {
        self.child.stdin.take()
    }

    /// The pipe from its output, once in each life of a [`piped`](Launch::piped) process.
    pub fn take_stdout(&mut self) -> Option<ChildStdout> {
        self.child.stdout.take()
    }

    /// The most memory that it has held, in this life or in one that [`kill`](Process::kill) ended.
    pub fn peak_rss_bytes(&self) -> u64 {
        let now = self.while_unreaped(|_| peak_rss_bytes(self.pid()));
        self.earlier_peak_rss_bytes.max(now.unwrap_or(0))
    }

    fn signal(&self, signal: Signal) {
        self.while_unreaped(|pid| kill(pid, signal).ok());
    }

    /// Once it is reaped its ID may be a stranger's.
    fn while_unreaped<T>(&self, action: impl FnOnce(Pid) -> Option<T>) -> Option<T> {
        OWNED.lock().children.get(&pid_of(&self.child)).copied().and_then(action)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// For a node that has set itself up. On a virtual machine the first touch of a huge page can take
/// tens of milliseconds, which would be measured as the latency of whatever was under way.
pub fn stop_taking_huge_pages() -> Result<()> {
    nix::sys::prctl::set_thp_disable(true).to("turn huge pages off")
}
