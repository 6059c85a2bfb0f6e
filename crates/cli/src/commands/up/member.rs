//! One process of the cluster: how it is started, and how it says that it is ready.

use std::io;
use std::net::SocketAddr;
use std::process::ExitStatus;

use anyhow::Result;
use oncue_rig::{Disk, GatewayEntry, Launch, Node, Process, ServerEntry};

use super::Arguments;
use super::folder::Folder;
use crate::{probe, program};

// Every node has an address to itself, so these never clash.
const CALL_PORT: u16 = 7400;
const HTTP_PORT: u16 = 7480;
/// Not 11211: on loopback that would clash with a memcached that listens on every address.
const MEMCACHED_PORT: u16 = 7411;

/// A question that makes the node hang up once it has answered, and how a good answer starts.
struct Probe {
    address: SocketAddr,
    question: &'static str,
    answer: &'static str,
}

/// A server or a gateway that `oncue up` has started.
pub(super) struct Member<'a> {
    pub(super) name: String,
    node: &'a Node,
    process: Process,
    probe: Probe,
}

pub(super) fn server_name(index: usize) -> String {
    format!("s{index}")
}

pub(super) fn server_address(node: &Node) -> SocketAddr {
    (node.ip(), CALL_PORT).into()
}

fn launch(subcommand: &str, folder: &Folder, node: &Node) -> Result<Launch> {
    let launch = program::launch(subcommand)?.args(["--map"]).args([folder.map_file()]);
    Ok(launch.args(["--log-level=warn"]).on(node))
}

/// Runs `oncue cluster found` where the servers can be reached. It waits for them to start.
pub(super) fn start_founding(folder: &Folder, node: &Node) -> Result<Process> {
    let launch = program::launch("cluster")?.args(["found", "--quiet", "--map"]);
    Ok(launch.args([folder.map_file()]).on(node).spawn()?)
}

impl<'a> Member<'a> {
    pub(super) fn server(
        folder: &Folder,
        name: String,
        node: &'a Node,
        arguments: &Arguments,
    ) -> Result<(Member<'a>, ServerEntry)> {
        let http = SocketAddr::new(node.ip(), HTTP_PORT);
        let disk = Disk::create(folder.data_dir(&name))?;
        let launch = launch("serve", folder, node)?
            .args(["--name", &name, "--http", &http.to_string(), "--data-dir"])
            .args([disk.path()])
            .args(arguments.memory_dir.as_ref().map(|_| "--memory-dir"))
            .args(&arguments.memory_dir)
            .args(arguments.benchmarks.then_some("--benchmarks"))
            .args(arguments.timeout_ms.map(|ms| format!("--core-wait-max-ms={ms}")));
        let process = launch.spawn()?;
        let entry = ServerEntry {
            name: name.clone(),
            pid: process.pid(),
            data_dir: disk.path().into(),
            netns: node.namespace().map(String::from),
            udp: server_address(node),
            http,
            command: launch.argv(),
        };
        let probe = Probe {
            address: http,
            question: "GET /ready HTTP/1.0\r\n\r\n",
            answer: "HTTP/1.0 200",
        };
        Ok((Member { name, node, process, probe }, entry))
    }

    pub(super) fn gateway(
        folder: &Folder,
        index: usize,
        node: &'a Node,
        timeout_ms: Option<u64>,
    ) -> Result<(Member<'a>, GatewayEntry)> {
        let (name, memcached) = (format!("g{index}"), SocketAddr::new(node.ip(), MEMCACHED_PORT));
        let launch = launch("gateway", folder, node)?
            .args(["--listen", &memcached.to_string()])
            .args(timeout_ms.map(|ms| format!("--timeout-ms={ms}")))
            .args(timeout_ms.map(|ms| format!("--core-wait-max-ms={ms}")));
        let process = launch.spawn()?;
        let entry = GatewayEntry {
            name: name.clone(),
            pid: process.pid(),
            netns: node.namespace().map(String::from),
            memcached,
            command: launch.argv(),
        };
        let probe =
            Probe { address: memcached, question: "version\r\nquit\r\n", answer: "VERSION" };
        Ok((Member { name, node, process, probe }, entry))
    }

    pub(super) fn ask_to_stop(&self) {
        self.process.terminate();
    }

    pub(super) fn exit_status(&mut self) -> Option<ExitStatus> {
        self.process.exit_status()
    }

    pub(super) fn why_not_ready(&self) -> Option<String> {
        let answer = self
            .node
            .enter(|| probe::ask(self.probe.address, self.probe.question))
            .map_err(io::Error::other)
            .flatten();
        let reason = match answer {
            Ok(answer) if answer.starts_with(self.probe.answer) => return None,
            Ok(answer) => probe::body(&answer).into(),
            Err(error) => error.to_string(),
        };
        Some(format!("{}: {reason}", self.name))
    }
}
