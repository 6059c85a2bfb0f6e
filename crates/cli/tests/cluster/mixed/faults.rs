//! The processes, and what goes wrong with them. No fault is one that may cost a saved write.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use oncue_rig::{Launch, Process};
use oncue_testing::wait_until;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedMutRandom, SliceRandom};

use super::operator::insist;
use crate::support::{Cluster, kill, signal};

const FIRST_GATEWAY_PORT: u16 = 11300;
/// How long a start waits for a server that it can do without.
const ROLL_CALL_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    /// So many servers crash, and restart with their proofs.
    Crash(usize),
    Pause(usize),
    PowerCut,
    /// One server stays off, and is drained as dead. It comes back later all the same.
    PowerCutAndDrain,
    EmptyDisk,
    CleanStop,
    KillGateways,
    /// Without etcd, this is a round with no fault.
    PauseEtcd,
}

pub(super) const FAULTS: [Fault; 9] = [
    Fault::Crash(1),
    Fault::Crash(3),
    Fault::Pause(1),
    Fault::Pause(3),
    Fault::PowerCut,
    Fault::EmptyDisk,
    Fault::CleanStop,
    Fault::KillGateways,
    Fault::PauseEtcd,
];

pub(super) struct Machines<'a> {
    cluster: &'a Cluster,
    /// Each with its place among the cluster's.
    servers: Vec<(usize, Process)>,
    gateways: Vec<Process>,
}

impl<'a> Machines<'a> {
    /// Only a process's parent can tell whether it has crashed.
    pub(super) fn take_over(cluster: &'a Cluster) -> Self {
        let servers = cluster.nodes.servers.iter().map(|server| {
            kill(server.pid);
            cluster.reboot(server)
        });
        Self { cluster, servers: servers.enumerate().collect(), gateways: Vec::new() }
    }

    pub(super) fn add_gateway(&mut self, cache: &str, timeout_ms: u64) -> SocketAddr {
        let port = FIRST_GATEWAY_PORT + self.gateways.len() as u16;
        let address = SocketAddr::new(self.cluster.nodes.servers[0].udp.ip(), port);
        let flags = format!("--cache {cache} --timeout-ms {timeout_ms} --listen {address}");
        let launch =
            Launch::new(&self.cluster.program).args(["gateway", "--log-level=error", "--map"]);
        self.gateways
            .push(launch.args([&self.cluster.map]).args(flags.split(' ')).spawn().unwrap());
        address
    }

    pub(super) fn assert_running(&mut self) {
        for process in self.servers.iter_mut().map(|it| &mut it.1).chain(&mut self.gateways) {
            assert_eq!(process.exit_status(), None, "a process ended by itself");
        }
    }

    pub(super) fn server(&mut self, place: usize) -> &mut Process {
        self.servers.iter_mut().find(|it| it.0 == place).map(|it| &mut it.1).unwrap()
    }

    pub(super) fn gateways(&mut self) -> &mut [Process] {
        &mut self.gateways
    }

    /// Returns once the fault is over.
    pub(super) fn inflict(&mut self, fault: Fault, random: &mut SmallRng) {
        let (cluster, length) = (self.cluster, Duration::from_millis(random.random_range(0..4000)));
        self.servers.shuffle(random);
        let count = match fault {
            Fault::Crash(count) | Fault::Pause(count) => count,
            Fault::PowerCut | Fault::PowerCutAndDrain => self.servers.len(),
            Fault::EmptyDisk | Fault::CleanStop => 1,
            Fault::KillGateways | Fault::PauseEtcd => 0,
        };
        let struck = &mut self.servers[..count];
        println!("servers {:?}, for {length:?}", Vec::from_iter(struck.iter().map(|it| it.0)));
        let etcd = cluster.nodes.etcd.as_ref().filter(|_| matches!(fault, Fault::PauseEtcd));
        etcd.inspect(|it| signal(it.pid, SIGSTOP));
        for (_, process) in &mut *struck {
            match fault {
                Fault::Pause(_) => process.pause(),
                Fault::CleanStop => {
                    process.terminate();
                    assert!(process.wait().success());
                }
                _ => process.kill(),
            }
        }
        for _ in (0..self.gateways.len()).filter(|_| matches!(fault, Fault::KillGateways)) {
            self.gateways.choose_mut(random).unwrap().restart().unwrap();
        }
        sleep(length);
        etcd.inspect(|it| signal(it.pid, SIGCONT));
        for (turn, (place, process)) in (1..).zip(struck) {
            let entry = &cluster.nodes.servers[*place];
            match fault {
                Fault::PowerCutAndDrain if turn == count => {
                    wait_until("another answers", || {
                        !cluster.run("cluster status").stdout.is_empty()
                    });
                    insist(cluster, &format!("cluster drain {} --no-wait", entry.name));
                    sleep(ROLL_CALL_TIME + length);
                    *process = cluster.reboot(entry);
                    insist(cluster, &format!("cluster add {}={} --no-wait", entry.name, entry.udp));
                }
                Fault::Pause(_) => process.resume(),
                Fault::PowerCut | Fault::PowerCutAndDrain => *process = cluster.reboot(entry),
                Fault::EmptyDisk => {
                    std::fs::remove_dir_all(&entry.data_dir).unwrap();
                    *process = cluster.reboot(entry);
                }
                _ => process.restart().unwrap(),
            }
        }
    }
}

impl Drop for Machines<'_> {
    fn drop(&mut self) {
        for command in ["cluster", "shard"].into_iter().filter(|_| std::thread::panicking()) {
            let output = self.cluster.run(&format!("{command} status"));
            print!("{}", String::from_utf8_lossy(&output.stdout));
        }
    }
}
