//! From a method's name on the wire to its number on this host.

use oncue_proto::{MethodId, Target};

use crate::{MethodSpec, ServiceSpec};

/// An open service's methods are numbered by their hashes, so that nothing has to change when a
/// new version brings more. Two that collide only share an estimate of their cost.
const NUMBERS_AN_OPEN_SERVICE: usize = 251;

/// The methods whose calls carry a service's streams. A stream's work is in none of them, and one
/// of them waits for as long as its stream is quiet. So they take no slot, and have no latency.
pub const STREAM_METHODS: [&str; 3] = ["stream.open", "stream.push", "stream.pull"];
const STREAM_HASHES: [u32; 3] = {
    let [open, push, pull] = STREAM_METHODS;
    [MethodId::new("", open).method, MethodId::new("", push).method, MethodId::new("", pull).method]
};

/// Says what an open service can do now. It must not block.
pub type Describe = Box<dyn Fn() -> String + Send + Sync>;

struct Entry {
    name: &'static str,
    describe: Describe,
}

/// A service whose methods the host does not know.
struct Open {
    hash: u32,
    service: usize,
    first_method: usize,
}

/// Linked services' methods are known. An attached service is *open*: any method is let in.
pub(crate) struct Directory {
    entries: Vec<Entry>,
    /// In the order of their hashes.
    known: Vec<(MethodId, Target)>,
    /// The same methods, in the order of their numbers.
    pub(crate) named: Vec<(&'static str, Target)>,
    open: Vec<Open>,
    /// For each number, whether it is that of one of the [`STREAM_METHODS`].
    pub(crate) carries_streams: Vec<bool>,
}

impl Directory {
    pub(crate) fn new(services: &[ServiceSpec]) -> Self {
        let (mut entries, mut known, mut named) = (Vec::new(), Vec::new(), Vec::new());
        for (service, spec) in services.iter().enumerate() {
            for &MethodSpec { name, is_write } in &spec.methods {
                let target = Target { service, method: known.len(), is_write };
                known.push((MethodId::new(spec.name, name), target));
                named.push((name, target));
            }
            let methods = list_methods(spec.methods.iter().map(|it| (it.name, it.is_write)));
            let describe = Box::new(move || format!("{methods} [linked]"));
            entries.push(Entry { name: spec.name, describe });
        }
        known.sort_by_key(|(id, _)| (id.service, id.method));
        let carries_streams = named.iter().map(|(name, _)| STREAM_METHODS.contains(name)).collect();
        Self { entries, known, named, open: Vec::new(), carries_streams }
    }

    /// How many numbers are in use.
    pub(crate) fn methods(&self) -> usize {
        self.carries_streams.len()
    }

    pub(crate) fn open(&mut self, service: usize, describe: Describe) {
        let hash = MethodId::new(self.entries[service].name, "").service;
        self.open.push(Open { hash, service, first_method: self.methods() });
        self.carries_streams.extend([false; NUMBERS_AN_OPEN_SERVICE].into_iter().chain([true]));
        self.entries[service].describe = describe;
    }

    pub(crate) fn find(&self, method: MethodId, is_write: bool) -> Option<Target> {
        let key = |id: &MethodId| (id.service, id.method);
        if let Ok(position) = self.known.binary_search_by_key(&key(&method), |(id, _)| key(id)) {
            // A caller that does not know a method for a read may take a write's care over it.
            let target = self.known[position].1;
            return Some(Target { is_write: target.is_write || is_write, ..target });
        }
        let open = self.open.iter().find(|open| open.hash == method.service)?;
        let number = match !is_write && STREAM_HASHES.contains(&method.method) {
            true => NUMBERS_AN_OPEN_SERVICE,
            false => method.method as usize % NUMBERS_AN_OPEN_SERVICE,
        };
        Some(Target { service: open.service, method: open.first_method + number, is_write })
    }

    pub(crate) fn catalogue(&self) -> String {
        let line = |entry: &Entry| format!("{}: {}", entry.name, (entry.describe)());
        let lines: Vec<_> = self.entries.iter().map(line).collect();
        if lines.is_empty() { "no services".into() } else { lines.join("\n") }
    }
}

/// Methods as a catalogue shows them, given each one's name and whether it is a write.
pub fn list_methods<'a>(methods: impl Iterator<Item = (&'a str, bool)>) -> String {
    let describe = |(name, is_write)| format!("{name}{}", if is_write { " (write)" } else { "" });
    methods.map(describe).collect::<Vec<_>>().join(", ")
}
