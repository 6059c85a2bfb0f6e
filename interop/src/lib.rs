//! What the programs share: the generated code, and their child processes.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use oncue::{Config, Secret};

/// gRPC's test service.
pub mod testing {
    tonic::include_proto!("grpc.testing");
}

/// A leaf of `workloads/narrow.toml`.
pub mod narrow {
    tonic::include_proto!("narrow");
}

/// What the comparison of streams sends.
pub mod flow {
    tonic::include_proto!("flow");
}

/// The descriptors of all three.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The defaults, on any port of loopback.
pub fn config(secret_file: &Path) -> Result<Config> {
    Ok(Config { secret: Secret::load(secret_file)?, ..Config::new("127.0.0.1:0".parse()?) })
}

/// The CPUs that this process may use.
pub fn allowed_cpus() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    Ok((0..CpuSet::count()).filter(|&cpu| allowed.is_set(cpu) == Ok(true)).collect())
}

/// Moves this thread, and so what it starts from now on, to the next `count` of `cpus`.
pub fn take_cpus(cpus: &mut impl Iterator<Item = usize>, count: usize) -> Result<()> {
    let mut set = CpuSet::new();
    for _ in 0..count {
        set.set(cpus.next().context("this machine has too few CPUs")?)?;
    }
    Ok(sched_setaffinity(Pid::from_raw(0), &set)?)
}

/// A process that listens, and is killed when this is dropped.
pub struct Listener {
    /// Where it listens.
    pub address: SocketAddr,
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Listener {
    /// Waits for its first line, which must end with its address.
    pub fn spawn(command: &mut Command) -> Result<Self> {
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.with_context(|| format!("cannot start {command:?}"))?;
        let mut output = BufReader::new(child.stdout.take().expect("it is piped"));
        let address = last_word(&mut output)?.parse()?;
        Ok(Self { address, child, output })
    }

    /// Sends it an empty line, and gives the last word of its answer.
    pub fn ask(&mut self) -> Result<String> {
        writeln!(self.child.stdin.as_mut().expect("it is piped"))?;
        last_word(&mut self.output)
    }
}

fn last_word(output: &mut impl BufRead) -> Result<String> {
    let mut line = String::new();
    output.read_line(&mut line)?;
    Ok(line.split_whitespace().last().context("a process has ended; its reason is above")?.into())
}

impl Drop for Listener {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
