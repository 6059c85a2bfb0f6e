//! A cluster under `oncue up`, and plain clients for it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, ExitStatus, Output};
use std::time::Duration;

use nix::sys::signal::Signal;
use nix::unistd::Pid;
use oncue_cache::ShardMap;
use oncue_rig::{ClusterFile, Launch, Process, Scratch, ServerEntry};

pub(crate) const ONCUE: &str = env!("CARGO_BIN_EXE_oncue");
/// What `oncue up` gives three servers.
pub(crate) const SHARDS: usize = 3 * ShardMap::SHARDS_A_SERVER;

pub(crate) fn oncue(arguments: &[&str]) -> Output {
    Command::new(ONCUE).args(arguments).output().unwrap()
}

pub(crate) fn run(cluster: &Cluster, words: &str) -> Output {
    cluster.run(words)
}

pub(crate) fn run_with_map(words: &str, map: impl AsRef<Path>) -> Output {
    oncue(&Vec::from_iter(words.split(' ').chain(["--map", map.as_ref().to_str().unwrap()])))
}

#[track_caller]
pub(crate) fn expect_refusal(output: Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(words), "{output:?}");
}

/// What a command that must succeed printed.
#[track_caller]
pub(crate) fn printed(output: Output) -> String {
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{}\n{stdout}{stderr}", output.status);
    stdout
}

pub(crate) fn signal(pid: u32, signal: Signal) {
    nix::sys::signal::kill(Pid::from_raw(pid.cast_signed()), signal).unwrap();
}

/// Returns once its ports are free.
pub(crate) fn kill(pid: u32) {
    signal(pid, Signal::SIGKILL);
    oncue_testing::wait_until("it is gone", || is_gone(pid));
}

/// A zombie counts as gone, since reaping an orphan is up to the machine, but only once its other
/// threads have ended too. Until then they hold its ports.
pub(crate) fn is_gone(pid: u32) -> bool {
    let Ok(status) = std::fs::read_to_string(format!("/proc/{pid}/status")) else { return true };
    status.contains("State:\tZ") && status.contains("Threads:\t1\n")
}

/// `SIGSTOP` goes to one thread, which has to run before it stops the others. Until then they can
/// still answer a call.
pub(crate) fn is_frozen(pid: u32) -> bool {
    let mut threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    threads.all(|thread| {
        let status = std::fs::read_to_string(thread.path().join("status"));
        status.is_ok_and(|status| status.contains("State:\tT"))
    })
}

/// Harms the first place in the file that has these words.
pub(crate) fn rot(path: impl AsRef<Path>, words: &str) {
    let bytes = std::fs::read(&path).unwrap();
    let at = bytes.windows(words.len()).position(|it| it == words.as_bytes()).unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[!bytes[at]], at as u64).unwrap();
}

pub(crate) fn respawn(command: &[String]) -> Process {
    Launch::new(&command[0]).args(&command[1..]).spawn().unwrap()
}

pub(crate) struct Cluster {
    up: Process,
    pub(crate) nodes: ClusterFile,
    pub(crate) map: String,
    /// What its nodes are started with.
    pub(crate) program: String,
    memory: Scratch,
}

impl Cluster {
    /// Three servers unless `flags` say otherwise, with the patience that a loaded machine needs.
    pub(crate) fn start(folder: &Path, flags: &[&str]) -> Cluster {
        Self::start_with(ONCUE, folder, flags)
    }

    /// If `program` is a link, a node that starts again runs whatever that leads to by then.
    pub(crate) fn start_with(program: &str, folder: &Path, flags: &[&str]) -> Cluster {
        let servers = (!flags.contains(&"--servers")).then_some("--servers=3");
        let launch =
            Launch::new(program).args(["up"]).args(servers).args(["--timeout-ms", "5000", "--dir"]);
        let mut up = launch.args([folder]).args(flags).piped().spawn().unwrap();
        let mut lines = BufReader::new(up.take_stdout().unwrap()).lines();
        let (report, ready) = std::sync::mpsc::sync_channel(1);
        std::thread::spawn(move || report.send(lines.any(|line| line.unwrap() == "ready")));
        assert_eq!(ready.recv_timeout(Duration::from_secs(120)), Ok(true), "it never said ready");
        let mut nodes = ClusterFile::read(folder.join("cluster.json")).unwrap();
        for server in nodes.servers.iter_mut().filter(|it| it.netns.is_none()) {
            server.command[0] = program.into();
        }
        let map = folder.join("map.toml").display().to_string();
        Cluster { up, nodes, map, program: program.into(), memory: Scratch::in_memory().unwrap() }
    }

    /// Runs its program with these words and its map.
    pub(crate) fn run(&self, words: &str) -> Output {
        let mut command = Command::new(&self.program);
        command.args(words.split(' ')).args(["--map", &self.map]).output().unwrap()
    }

    /// Starts a dead server as if its machine had rebooted: with no proof of its disk in memory.
    pub(crate) fn reboot(&self, server: &ServerEntry) -> Process {
        let memory = tempfile::tempdir_in(self.memory.path()).unwrap().keep();
        respawn(&[&server.command[..], &[format!("--memory-dir={}", memory.display())]].concat())
    }

    pub(crate) fn pids(&self) -> Vec<u32> {
        let servers = self.nodes.servers.iter().map(|server| server.pid);
        servers.chain(self.nodes.gateways.iter().map(|gateway| gateway.pid)).collect()
    }

    pub(crate) fn stop(&mut self, with: Signal) -> ExitStatus {
        signal(self.up.pid(), with);
        self.up.wait()
    }

    pub(crate) fn connect(&self, gateway: usize) -> Memcached {
        Memcached::connect(self.nodes.gateways[gateway].memcached)
    }

    pub(crate) fn http(&self, server: usize, path: &str) -> String {
        http(self.nodes.servers[server].http, path)
    }
}

/// The whole response, or nothing if the server does not listen.
pub(crate) fn http(address: SocketAddr, path: &str) -> String {
    let Ok(mut stream) = TcpStream::connect(address) else { return String::new() };
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    std::io::read_to_string(stream).unwrap()
}

pub(crate) struct Memcached(BufReader<TcpStream>);

impl Memcached {
    pub(crate) fn connect(address: SocketAddr) -> Memcached {
        let mut stream = None;
        oncue_testing::wait_until("the gateway listens", || {
            stream = TcpStream::connect(address).ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        Memcached(BufReader::new(stream))
    }

    pub(crate) fn send(&self, text: &str) {
        self.0.get_ref().write_all(text.as_bytes()).unwrap();
    }

    pub(crate) fn stat(&mut self, name: &str) -> usize {
        self.send("stats\r\n");
        let lines = self.0.by_ref().lines().map(Result::unwrap).take_while(|line| line != "END");
        let value = |line: String| line.strip_prefix(&format!("STAT {name} "))?.parse().ok();
        Vec::from_iter(lines.filter_map(value))[0]
    }

    pub(crate) fn first_line(&mut self, requests: &str) -> String {
        self.try_first_line(requests).unwrap()
    }

    pub(crate) fn try_first_line(&mut self, requests: &str) -> std::io::Result<String> {
        let mut line = String::new();
        self.0.get_ref().write_all(requests.as_bytes())?;
        self.0.read_line(&mut line).map(|_| line)
    }

    /// Sends `requests` and then `mn`, and returns the lines that come before its reply.
    pub(crate) fn until_no_op(&mut self, requests: &str) -> Vec<String> {
        self.send(&format!("{requests}mn\r\n"));
        self.0.by_ref().lines().map(Result::unwrap).take_while(|line| line != "MN").collect()
    }

    /// How much of what was sent lies in the kernel's buffers, at either end.
    pub(crate) fn bytes_unread_by_peer(&self) -> usize {
        let port = format!(":{:04X}", self.0.get_ref().local_addr().unwrap().port());
        let peer = format!(":{:04X}", self.0.get_ref().peer_addr().unwrap().port());
        let queued = |line: &str| {
            let columns = Vec::from_iter(line.split_whitespace());
            let joins = |from, to| columns[1].ends_with(from) && columns[2].ends_with(to);
            let (sending, receiving) = columns[4].split_once(':')?;
            let queue = joins(&port, &peer).then_some(sending);
            usize::from_str_radix(queue.or(joins(&peer, &port).then_some(receiving))?, 16).ok()
        };
        std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter_map(queued).sum()
    }

    /// Sends `requests` in one pipeline, and holds the replies to `expected` byte for byte.
    #[track_caller]
    pub(crate) fn expect(&mut self, requests: &str, expected: &str) {
        let mut writer = self.0.get_ref().try_clone().unwrap();
        let requests = requests.to_string();
        std::thread::spawn(move || writer.write_all(requests.as_bytes()));
        for (number, expected) in (1..).zip(expected.split_inclusive('\n')) {
            let mut line = String::new();
            self.0.by_ref().read_line(&mut line).unwrap();
            assert!(line == expected, "line {number} is {line:.80}, not {expected:.80}");
        }
    }

    /// Saves `count` keys, and returns the request and the reply that read them all back.
    pub(crate) fn fill(&mut self, count: usize) -> (String, String) {
        let each = |text: &dyn Fn(usize) -> String| (0..count).map(text).collect::<String>();
        self.expect(
            &each(&|key| format!("set k{key} 0 0 5\r\n{key:05}\r\n")),
            &"STORED\r\n".repeat(count),
        );
        let values = each(&|key| format!("VALUE k{key} 0 5\r\n{key:05}\r\n"));
        (format!("get{}\r\n", each(&|key| format!(" k{key}"))), values + "END\r\n")
    }
}

pub(crate) struct SmallDisk<'a>(pub(crate) &'a Path);

impl SmallDisk<'_> {
    pub(crate) fn mount(&self, options: &str) {
        let mut mount = Command::new("mount");
        printed(mount.args(["-t", "tmpfs", "-o", options, "none"]).arg(self.0).output().unwrap());
    }
}

impl Drop for SmallDisk<'_> {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.0).status();
    }
}
