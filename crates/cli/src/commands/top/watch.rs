//! Reads every server's `/stats`, again and again.

use std::net::SocketAddr;
use std::time::Duration;

use super::rates::HostRates;
use crate::commands::serve::Snapshot;
use crate::probe;

const READERS_MAX: usize = 64;

/// One server, at one look.
pub(super) struct Server {
    pub(super) name: String,
    pub(super) state: String,
    pub(super) is_well: bool,
    /// Since the look before, if it answered both and did not restart in between.
    pub(super) rates: Option<HostRates>,
}

pub(super) struct Watch {
    addresses: Vec<SocketAddr>,
    interval: Duration,
    /// Each server's latest answer, however old.
    last: Vec<Option<Snapshot>>,
}

impl Watch {
    pub(super) fn new(addresses: Vec<SocketAddr>, interval: Duration) -> Self {
        let last = read_all(&addresses).into_iter().map(Result::ok).collect();
        Self { addresses, interval, last }
    }

    /// Takes at least the interval.
    pub(super) fn next_look(&mut self) -> Vec<Server> {
        std::thread::sleep(self.interval);
        let answers = read_all(&self.addresses);
        let servers = self.addresses.iter().zip(&mut self.last);
        answers
            .into_iter()
            .zip(servers)
            .map(|(answer, (address, last))| match answer {
                Ok(snapshot) => {
                    let server = describe(*address, last.as_ref(), &snapshot);
                    *last = Some(snapshot);
                    server
                }
                Err(state) => Server {
                    name: name(*address, last.as_ref()),
                    state,
                    is_well: false,
                    rates: None,
                },
            })
            .collect()
    }
}

/// A process without a name reports its UDP address, which for a gateway the kernel chose. The
/// operator knows it by the address at which it is watched.
fn name(address: SocketAddr, snapshot: Option<&Snapshot>) -> String {
    let name = snapshot.map(|it| &it.report.name).filter(|it| it.parse::<SocketAddr>().is_err());
    name.map_or_else(|| address.to_string(), String::clone)
}

fn describe(address: SocketAddr, before: Option<&Snapshot>, now: &Snapshot) -> Server {
    let troubled = now.replicas.iter().find_map(|it| Some((it, it.problem.as_ref()?)));
    let problem = match troubled {
        _ if now.report.is_draining => Some("draining".into()),
        Some((replica, problem)) => Some(format!("{}/{}: {problem}", replica.cache, replica.shard)),
        None => now.report.problem.clone(),
    };
    let (is_well, state) = (problem.is_none(), problem.unwrap_or("ready".into()));
    let rates = before.and_then(|before| HostRates::between(before, now));
    Server { name: name(address, Some(now)), state, is_well, rates }
}

fn read_all(addresses: &[SocketAddr]) -> Vec<Result<Snapshot, String>> {
    std::thread::scope(|scope| {
        let parts = addresses.chunks(addresses.len().div_ceil(READERS_MAX).max(1));
        let readers: Vec<_> =
            parts.map(|part| scope.spawn(|| part.iter().map(read).collect::<Vec<_>>())).collect();
        readers.into_iter().flat_map(|it| it.join().expect("reading does not panic")).collect()
    })
}

fn read(&address: &SocketAddr) -> Result<Snapshot, String> {
    let response = probe::ask(address, "GET /stats HTTP/1.0\r\n\r\n");
    let response = response.map_err(|error| format!("no answer: {error}"))?;
    if response.starts_with("HTTP/1.0 503") {
        return Err(probe::body(&response).into());
    }
    serde_json::from_str(probe::body(&response)).map_err(|_| "not a server of this version".into())
}
