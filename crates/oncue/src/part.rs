//! Which shard a call is for, and whether the host that it has reached serves that shard.
//!
//! A caller knows a host only by its address, and addresses are used again. So the host decides.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Once, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use nix::ifaddrs::getifaddrs;
use nix::sys::socket::SockaddrStorage;

use crate::{Buffer, Time};

/// A host may well be called between its start and its announcement.
const WARN_AFTER: Duration = Duration::from_secs(10);

/// A call may be compared with each address of its host, and a machine can have thousands.
const INTERFACES_MAX: usize = 64;

/// The error of a write that has outlasted its shard.
pub(crate) const MOVED: &str = "the write has run at a host that no longer has its shard, since \
    the service's shards changed meanwhile; read the key to see whether its new host has the write";

/// An address is enough to tell apart the hosts that a process runs, or is attached to.
static ENTRIES: LazyLock<ArcSwap<Vec<Entry>>> = LazyLock::new(ArcSwap::default);

/// Each service that this process has attached. It stays once it has stopped, as its last
/// announcement does.
static ATTACHED: LazyLock<ArcSwap<Vec<Attached>>> = LazyLock::new(ArcSwap::default);

/// One shard of a named service, for [`Shard::asking_for`](crate::Shard::asking_for). A host
/// declines a call for a part that it is not [`Serving`]. `oncue-names` uses both for you.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    name: u64,
    count: u32,
    number: u32,
    changes: u32,
    needs_announcing: bool,
}

impl Part {
    /// The shard `number` of the `count` into which the service `name` is divided.
    pub fn new(name: &str, count: u32, number: u32) -> Self {
        Self { name: hash(name), count, number, changes: 0, needs_announcing: true }
    }

    /// The same, but a service whose own name this is need not have announced it.
    #[must_use]
    pub fn or_unannounced(self) -> Self {
        Self { needs_announcing: false, ..self }
    }

    /// The same, for a caller that has heard of this many changes in the number of shards.
    #[must_use]
    pub fn after_changes(self, changes: u32) -> Self {
        Self { changes, ..self }
    }

    pub(crate) fn number(self) -> u32 {
        self.number
    }

    pub(crate) fn append_to(self, request: &mut Buffer) {
        request.extend_from_slice(&self.name.to_le_bytes());
        request.extend_from_slice(&self.count.to_le_bytes());
        request.extend_from_slice(&self.number.to_le_bytes());
        request.extend_from_slice(&self.changes.to_le_bytes());
        request.extend_from_slice(&[self.needs_announcing.into()]);
    }

    pub(crate) fn split_from(request: &mut Buffer) -> Option<Self> {
        let (needs_announcing, rest) = request.split_last()?;
        let (rest, changes) = rest.split_last_chunk()?;
        let (rest, number) = rest.split_last_chunk()?;
        let (rest, count) = rest.split_last_chunk()?;
        let (rest, name) = rest.split_last_chunk()?;
        let part = Self {
            name: u64::from_le_bytes(*name),
            count: u32::from_le_bytes(*count),
            number: u32::from_le_bytes(*number),
            changes: u32::from_le_bytes(*changes),
            needs_announcing: *needs_announcing != 0,
        };
        request.truncate(rest.len());
        Some(part)
    }
}

/// A service as the target of calls: what decides which [`Part`]s it answers.
pub(crate) struct Addressee {
    /// The addresses at which its host is called. An attached service learns them later.
    host: Arc<ArcSwap<Vec<SocketAddr>>>,
    name: u64,
    /// The names of all the services that started with it, at that host.
    services: Box<[u64]>,
}

impl Addressee {
    pub(crate) fn new(host: Arc<ArcSwap<Vec<SocketAddr>>>, name: &str, services: &[&str]) -> Self {
        Self { host, name: hash(name), services: services.iter().map(|it| hash(it)).collect() }
    }

    /// Those that its host was given, or just the first if that stands for many.
    pub(crate) fn addresses(&self) -> Vec<SocketAddr> {
        let all = self.host.load();
        let is_anywhere = all.first().is_some_and(|it| it.ip().is_unspecified());
        all[..if is_anywhere { 1 } else { all.len() }].to_vec()
    }

    pub(crate) fn serves(&self, part: Part) -> bool {
        let (entries, host) = (ENTRIES.load(), self.host.load());
        let announced = || entries.iter().filter(|it| it.is_at(&host) && !it.is_of_twin(&host));
        let mut under_its_name = announced().filter(|it| it.name == part.name).peekable();
        if under_its_name.peek().is_some() {
            return under_its_name.any(|it| it.covers(part));
        }
        // An announcement does not say which service it is for. One under a name that none of them
        // has may be for this one, which then no longer goes by its own.
        let is_own_name = !part.needs_announcing
            && part.name == self.name
            && announced().all(|it| self.services.contains(&it.name) || it.is_of_attached());
        if !is_own_name {
            warn_if_lasting();
        }
        is_own_name
    }
}

#[derive(Clone)]
struct Attached {
    socket: PathBuf,
    name: u64,
    host: Arc<ArcSwap<Vec<SocketAddr>>>,
}

/// Services attach one by one, so each learns in this way which names are the others' own.
pub(crate) fn note_attached(socket: &Path, name: &str, host: &Arc<ArcSwap<Vec<SocketAddr>>>) {
    let new = Attached { socket: socket.into(), name: hash(name), host: Arc::clone(host) };
    ATTACHED.rcu(|all| {
        let others = all.iter().filter(|it| it.name != new.name || it.socket != socket);
        Vec::from_iter(others.chain([&new]).cloned())
    });
}

fn warn_if_lasting() {
    static FIRST_AT: OnceLock<Time> = OnceLock::new();
    static WARNING: Once = Once::new();
    if crate::now() - *FIRST_AT.get_or_init(crate::now) > WARN_AFTER {
        WARNING.call_once(|| {
            tracing::warn!(
                "declining calls for a name that this process has not announced; call \
                 `Names::announce` with its host's address, even with a file, or take that host \
                 off the service's list"
            );
        });
    }
}

#[derive(Clone)]
struct Entry {
    id: u64,
    address: SocketAddr,
    name: u64,
    count: u32,
    served: Arc<BTreeSet<u32>>,
    is_kept: bool,
    changes_min: u32,
}

impl Entry {
    fn covers(&self, part: Part) -> bool {
        self.count == part.count
            && self.served.contains(&part.number)
            && part.changes >= self.changes_min
    }

    fn is_at(&self, addresses: &[SocketAddr]) -> bool {
        addresses.iter().any(|host| {
            let is_anywhere = host.ip().is_unspecified() || self.address.ip().is_unspecified();
            host.port() == self.address.port() && (is_anywhere || host.ip() == self.address.ip())
        })
    }

    /// Hosts in different network namespaces can both listen on every address and the same port.
    fn is_of_twin(&self, addresses: &[SocketAddr]) -> bool {
        !addresses.contains(&self.address)
            && !self.address.ip().is_unspecified()
            && ATTACHED.load().iter().any(|it| it.host.load().contains(&self.address))
    }

    fn is_of_attached(&self) -> bool {
        ATTACHED.load().iter().any(|it| it.name == self.name && self.is_at(&it.host.load()))
    }

    fn is_beside(&self, other: &Self) -> bool {
        self.id != other.id && (self.address, self.name) == (other.address, other.name)
    }
}

/// This process's word that its host at some address answers for some [`Part`]s.
///
/// The last one of a name still holds once it is dropped, since a host that is about to drain has
/// calls on their way. It ends when its host does, or when another is made.
#[derive(Debug)]
pub struct Serving(u64);

impl Serving {
    /// The host that has `address`, or that alias, has the shards in `served`, of the `count` of
    /// the service `name`.
    pub fn new(address: SocketAddr, name: &str, count: u32, served: BTreeSet<u32>) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let (id, name, served) = (NEXT_ID.fetch_add(1, Relaxed), hash(name), Arc::new(served));
        let new = Entry { id, address, name, count, served, is_kept: true, changes_min: 0 };
        change(|entries| {
            entries.retain(|it| it.is_kept || !it.is_beside(&new));
            entries.push(new.clone());
        });
        Self(id)
    }

    /// Has the host decline these parts too, to callers that have heard of fewer
    /// [changes](Part::after_changes) than this.
    pub fn require_changes(&self, changes: u32) {
        change(|entries| {
            entries.iter_mut().filter(|it| it.id == self.0).for_each(|it| it.changes_min = changes);
        });
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        change(|entries| {
            let Some(own) = entries.iter().position(|it| it.id == self.0) else { return };
            entries[own].is_kept = false;
            if entries.iter().any(|it| it.is_beside(&entries[own])) {
                entries.remove(own);
            }
        });
    }
}

/// A host's address and its aliases. Dropping it takes back all that was said of that host, so
/// that the next at its address starts anew.
pub(crate) struct Tenure(pub(crate) Vec<SocketAddr>);

impl Tenure {
    /// Its addresses, and then those for which an unspecified one stands at present.
    pub(crate) fn spelled_out(&self) -> Vec<SocketAddr> {
        let own = self.0[0];
        let ip_of = |address: SockaddrStorage| {
            let v4 = address.as_sockaddr_in().map(|it| IpAddr::from(it.ip()));
            v4.or(address.as_sockaddr_in6().map(|it| it.ip().into()))
        };
        // Without them it is only not told from a twin.
        let interfaces = own.ip().is_unspecified().then(|| getifaddrs().ok()).flatten();
        let ips = interfaces.into_iter().flatten().filter_map(|it| ip_of(it.address?));
        let more = ips.take(INTERFACES_MAX).map(|ip| SocketAddr::new(ip, own.port()));
        self.0.iter().copied().chain(more).collect()
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        change(|entries| entries.retain(|it| !it.is_at(&self.0)));
    }
}

fn change(edit: impl Fn(&mut Vec<Entry>)) {
    ENTRIES.rcu(|entries| {
        let mut entries = Vec::clone(entries);
        edit(&mut entries);
        entries
    });
}

fn hash(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_hosts_on_every_address_and_one_port_each_answer_for_their_own_shards() {
        let everywhere = SocketAddr::from(([0; 4], 9));
        assert!(Tenure(vec![everywhere]).spelled_out().contains(&([127, 0, 0, 1], 9).into()));
        let twins = [0, 1].map(|number| {
            let address = SocketAddr::from(([192, 0, 2, number], 9));
            let host = Arc::new(ArcSwap::from_pointee(vec![everywhere, address]));
            note_attached(Path::new(&number.to_string()), "twin", &host);
            let serving = Serving::new(address, "twin", 2, [number.into()].into());
            (Addressee::new(host, "twin", &["twin"]), serving)
        });
        let served =
            twins.each_ref().map(|it| [0, 1].map(|n| it.0.serves(Part::new("twin", 2, n))));
        assert_eq!(served, [[true, false], [false, true]]);
    }
}
