//! What the tests need from the machine, and how they wait.
//!
//! A test that cannot run here says so and passes, and `cargo xtask test` counts it:
//!
//! ```no_run
//! use oncue_testing::{Need, require};
//!
//! if !require(Need::Shaping) {
//!     return;
//! }
//! ```

mod seeds;

use std::fmt::Debug;
use std::fs::OpenOptions;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

pub use seeds::{SEED_VARIABLE, SEEDS_VARIABLE, failed_seeds, how_to_repeat, seed, seeds};

/// The environment variable that names the file in which skipped tests list themselves.
pub const SKIP_LOG_VARIABLE: &str = "ONCUE_SKIP_LOG";

/// Long enough that only a condition that will never hold runs out of it, even on a loaded machine.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A Debian package that some tests use.
#[derive(Clone, Copy, Debug)]
pub struct Package {
    /// Its name for `apt-get install`.
    pub name: &'static str,
    /// A command that succeeds once it is installed.
    probe: &'static [&'static str],
}

/// Debian's own interpreter, the one that sees Debian's Python packages.
pub const PYTHON: &str = "/usr/bin/python3";

/// Where the Python packages that Debian lacks are installed, for the tests alone.
pub const PYTHON_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/python");

/// One such package, as `pip` names it.
pub const META_MEMCACHE: &str = "meta-memcache==4.3.0";
/// The others, which check our own Python.
pub const PYTHON_LINTS: [&str; 2] = ["mypy==2.4.1", "ruff==0.17.5"];

/// The commit of the last release, from which a cluster must roll to this one and back.
pub const LAST_RELEASE: &str = "78e0a44b";

const IPROUTE: Package = Package { name: "iproute2", probe: &["tc", "-V"] };
const ETCD: Package = Package { name: "etcd-server", probe: &["etcd", "--version"] };
const ETCDCTL: Package = Package { name: "etcd-client", probe: &["etcdctl", "version"] };
const DNSMASQ: Package = Package { name: "dnsmasq-base", probe: &["dnsmasq", "--version"] };
const NFTABLES: Package = Package { name: "nftables", probe: &["nft", "--version"] };
const MEMCACHED: Package = Package { name: "memcached", probe: &["memcached", "-V"] };
const MEMCACHED_TOOLS: Package =
    Package { name: "libmemcached-tools", probe: &["sh", "-c", "command -v memccapable"] };
const PYMEMCACHE: Package =
    Package { name: "python3-pymemcache", probe: &[PYTHON, "-c", "import pymemcache"] };
const PIP: Package = Package { name: "python3-pip", probe: &[PYTHON, "-m", "pip", "--version"] };
const GRPCIO: Package = Package { name: "python3-grpcio", probe: &[PYTHON, "-c", "import grpc"] };
const PROTOBUF: Package =
    Package { name: "python3-protobuf", probe: &[PYTHON, "-c", "import google.protobuf"] };
const REDIS: Package = Package { name: "redis-server", probe: &["redis-server", "--version"] };
const PROMETHEUS: Package = Package { name: "prometheus", probe: &["promtool", "--version"] };
const COMPILERS: Package = Package { name: "g++", probe: &["g++", "--version"] };
const GO: Package = Package { name: "golang-go", probe: &["go", "version"] };
const PROTOC: Package = Package { name: "protobuf-compiler", probe: &["protoc", "--version"] };
const PYTHON_STUBS: Package =
    Package { name: "protobuf-compiler-grpc", probe: &["which", "grpc_python_plugin"] };
const GO_MESSAGES: Package = Package { name: "protoc-gen-go", probe: &["which", "protoc-gen-go"] };
const GO_STUBS: Package =
    Package { name: "protoc-gen-go-grpc", probe: &["which", "protoc-gen-go-grpc"] };
const GO_GRPC: Package = Package {
    name: "golang-google-grpc-dev",
    probe: &["test", "-d", "/usr/share/gocode/src/google.golang.org/grpc"],
};
/// gRPC's package would otherwise bring 1.3, which cannot encode today's generated messages.
const GO_PROTOBUF: Package = Package {
    name: "golang-github-golang-protobuf-1-5-dev",
    probe: &["test", "-f", "/usr/share/gocode/src/github.com/golang/protobuf/proto/wire.go"],
};
const GO_MEMCACHE: Package = Package {
    name: "golang-github-bradfitz-gomemcache-dev",
    probe: &["test", "-d", "/usr/share/gocode/src/github.com/bradfitz/gomemcache"],
};
const EXT4_TOOLS: Package = Package { name: "e2fsprogs", probe: &["mkfs.ext4", "-V"] };

const GRPC_STUBS: &[Package] =
    &[GO, PROTOC, PYTHON_STUBS, GO_MESSAGES, GO_STUBS, GO_GRPC, GO_PROTOBUF, GO_MEMCACHE];

/// Every package that the tests use.
pub fn packages() -> impl Iterator<Item = &'static Package> {
    const OTHERS: &[Package] = &[
        IPROUTE,
        NFTABLES,
        MEMCACHED,
        MEMCACHED_TOOLS,
        PYMEMCACHE,
        PIP,
        GRPCIO,
        PROTOBUF,
        REDIS,
        COMPILERS,
        ETCD,
        ETCDCTL,
        DNSMASQ,
        PROMETHEUS,
        EXT4_TOOLS,
    ];
    OTHERS.iter().chain(GRPC_STUBS)
}

impl Package {
    /// Whether the tests can use it now.
    pub fn is_installed(&self) -> bool {
        succeeds(self.probe)
    }
}

/// Something that not every machine has.
#[derive(Clone, Copy, Debug)]
pub enum Need {
    /// An IPv6 loopback address.
    Ipv6,
    /// Network namespaces, shaped links and network faults.
    Shaping,
    /// That, and a kernel that can attach BPF programs to an interface.
    DirectPath,
    /// Mounting an ext4 file system from a file.
    LoopDevice,
    /// The `etcd` and `etcdctl` programs.
    Etcd,
    /// The `dnsmasq` program, and namespaces to run it in.
    Dns,
    /// Room for a little over 10,000 open files in one process.
    ManyFiles,
    /// The `memcached` program.
    Memcached,
    /// The `memccapable` program.
    Memccapable,
    /// The `pymemcache` module, for [`PYTHON`].
    Pymemcache,
    /// [`META_MEMCACHE`], for [`PYTHON`] with [`PYTHON_PATH`].
    MetaMemcache,
    /// [`PYTHON_LINTS`], in the same way.
    PythonLints,
    /// The `grpc` and `google.protobuf` modules, for [`PYTHON`].
    Grpcio,
    /// The `redis-server` program.
    Redis,
    /// `gcc` and `g++`.
    Compilers,
    /// `go`, with a C compiler for cgo.
    Go,
    /// `protoc`, its gRPC generators for Python and Go, and Go's gRPC and memcached libraries.
    GrpcStubs,
    /// Starting a process as another user.
    OtherUsers,
    /// Making a cgroup with a CPU quota, under [`cpu_cgroup_root`].
    CpuQuota,
    /// The `promtool` program.
    Promtool,
    /// The program at [`released_program`].
    ReleasedProgram,
}

impl Need {
    /// Whether this machine has it.
    pub fn is_met(self) -> bool {
        self.missing().is_none()
    }

    fn missing(self) -> Option<&'static str> {
        let packages: &[Package] = match self {
            Need::Ipv6 => return std::net::UdpSocket::bind("[::1]:0").err().map(|_| "IPv6"),
            Need::Shaping if !succeeds(&["unshare", "--net", "--mount", "true"]) => {
                return Some("root, with the right to make namespaces");
            }
            Need::Shaping => &[IPROUTE, NFTABLES],
            Need::DirectPath => {
                let probe =
                    r#"printf '6.6\n%s\n' "$(uname -r)" | sort --version-sort --check=quiet"#;
                let is_recent = succeeds(&["sh", "-c", probe]);
                return Need::Shaping.missing().or((!is_recent).then_some("Linux 6.6"));
            }
            Need::LoopDevice => {
                let probe = "unshare --mount true && test -b \"$(losetup -f)\"";
                if !succeeds(&["sh", "-c", probe]) {
                    return Some("root and a loop device");
                }
                &[EXT4_TOOLS]
            }
            Need::Etcd => &[ETCD, ETCDCTL],
            Need::Dns if Need::Shaping.missing().is_some() => return Need::Shaping.missing(),
            Need::Dns => &[DNSMASQ],
            Need::ManyFiles => {
                return (!succeeds(&["sh", "-c", "ulimit -n 11000"]))
                    .then_some("11,000 open files");
            }
            Need::Memcached => &[MEMCACHED],
            Need::Memccapable => &[MEMCACHED_TOOLS],
            Need::Compilers => &[COMPILERS],
            Need::Go => &[GO, COMPILERS],
            Need::GrpcStubs => GRPC_STUBS,
            Need::OtherUsers => {
                // Without the capability this would also succeed for that very user.
                let probe = ["setpriv", "--reuid=65534", "--inh-caps=+dac_override", "true"];
                return (!succeeds(&probe)).then_some("root");
            }
            Need::CpuQuota => {
                let probe = "mkdir $0/probe-$$ || exit; ls $0/probe-$$ | grep -E 'cpu.(max|cfs)'; \
                             found=$?; rmdir $0/probe-$$; exit $found";
                let can = succeeds(&["sh", "-c", probe, &cpu_cgroup_root().to_string_lossy()]);
                return (!can).then_some("root, with the right to make cgroups");
            }
            Need::Grpcio => &[GRPCIO, PROTOBUF],
            Need::Redis => &[REDIS],
            Need::Promtool => &[PROMETHEUS],
            Need::MetaMemcache => return (!imports("meta_memcache")).then_some(META_MEMCACHE),
            Need::PythonLints => return (!imports("mypy, ruff")).then_some("mypy and ruff"),
            Need::Pymemcache => &[PYMEMCACHE],
            Need::ReleasedProgram => {
                let advice = "the last release, which `cargo xtask released` builds";
                return (!released_program().exists()).then_some(advice);
            }
        };
        packages.iter().find(|package| !package.is_installed()).map(|package| package.name)
    }
}

fn imports(modules: &str) -> bool {
    let path = format!("PYTHONPATH={PYTHON_PATH}");
    succeeds(&["env", &path, PYTHON, "-c", &format!("import {modules}")])
}

/// The `oncue` of [`LAST_RELEASE`]: the one that `ONCUE_RELEASED` names, or else the one that
/// `cargo xtask released` builds.
pub fn released_program() -> PathBuf {
    let built =
        format!("{}/../../target/released/oncue-{LAST_RELEASE}", env!("CARGO_MANIFEST_DIR"));
    std::env::var_os("ONCUE_RELEASED").unwrap_or(built.into()).into()
}

/// Where cgroups that limit CPU time are made, in either version.
pub fn cpu_cgroup_root() -> &'static Path {
    let first_version = Path::new("/sys/fs/cgroup/cpu");
    if first_version.exists() { first_version } else { Path::new("/sys/fs/cgroup") }
}

/// Whether the calling test can run. If it cannot, it is recorded as skipped.
#[must_use]
pub fn require(need: Need) -> bool {
    let Some(missing) = need.missing() else { return true };
    let line = format!("{} needs {missing}\n", std::thread::current().name().unwrap_or("a test"));
    eprint!("skipped: {line}");
    if let Some(path) = std::env::var_os(SKIP_LOG_VARIABLE) {
        let log = OpenOptions::new().create(true).append(true).open(path);
        log.and_then(|mut log| log.write_all(line.as_bytes())).expect("the skip log is writable");
    }
    false
}

/// Whether the calling test has its process to itself. If not, this runs it again in one.
///
/// # Panics
/// If that run fails.
#[must_use]
pub fn is_in_own_process() -> bool {
    const VARIABLE: &str = "ONCUE_TEST_HAS_OWN_PROCESS";
    if std::env::var_os(VARIABLE).is_some() {
        return true;
    }
    run_again(VARIABLE, "1");
    false
}

/// Runs the calling test in another process, which has this in its environment.
fn run_again(variable: &str, value: &str) {
    let mut again = Command::new(std::env::current_exe().expect("the test's program has a path"));
    again.args(std::thread::current().name()).arg("--exact").env(variable, value);
    let output = again.output().expect("the test's program starts");
    let [report, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success() && report.contains(" 1 passed"), "{report}{errors}");
}

/// Waits until `condition` holds.
///
/// # Panics
/// After two minutes, naming `what` it waited for.
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// An address on which a program that the test starts can listen for TCP, as often as it likes.
///
/// A socket stays bound to it until this process ends, or the kernel could give the port to another
/// test meanwhile. That socket never listens, so it is no obstacle to one with `SO_REUSEADDR`.
///
/// # Panics
/// If the machine has no port left.
pub fn free_address() -> SocketAddr {
    let holder = Socket::new(Domain::IPV4, Type::STREAM, None).expect("a socket opens");
    holder.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).expect("a port is free");
    holder.set_reuse_address(true).expect("a socket has options");
    let address = holder.local_addr().ok().and_then(|it| it.as_socket());
    std::mem::forget(holder);
    address.expect("a bound socket has an address")
}

/// Tries to `bind` a port that the test has just closed, until that works. A child process of
/// another test holds every socket between its fork and its exec.
#[track_caller]
pub fn rebind<Bound, Error: Debug>(mut bind: impl FnMut() -> Result<Bound, Error>) -> Bound {
    let started = Instant::now();
    loop {
        match bind() {
            Ok(bound) => return bound,
            Err(error) => assert!(started.elapsed() < PATIENCE, "cannot bind: {error:?}"),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn succeeds(command: &[&str]) -> bool {
    Command::new(command[0]).args(&command[1..]).output().is_ok_and(|run| run.status.success())
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_free_address_goes_to_nobody_else_and_can_be_listened_on() {
        let addresses = [(); 100].map(|()| free_address());
        for _ in 0..10_000 {
            let other = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
            assert!(!addresses.contains(&other));
        }
        assert!(TcpStream::connect(addresses[0]).is_err());
        let _listener = TcpListener::bind(addresses[0]).unwrap();
        TcpStream::connect(addresses[0]).unwrap();
    }
}
