//! The addresses of a list's names. DNS is asked on other threads, since it may take minutes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// So many threads are started at each step, for as long as names are waiting for one.
const THREADS_A_STEP: usize = 16;
const STEP: Duration = Duration::from_millis(25);
/// A service may always have so many, so that another's silent names do not starve it.
const OWN_THREADS: usize = 16;
/// It gets more only while the process has fewer than this, since each may hold a socket for each
/// of three nameservers. A name is not asked for again while its lookup is open.
const SHARED_THREADS: usize = 64;
/// A thread waits for the next look if there are more.
const ANSWERS_MAX: usize = 4096;

/// Each thread of every service holds a clone.
static THREADS: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

type Answer = (String, Result<Vec<SocketAddr>, String>);

#[derive(Default)]
struct Known {
    /// Those of its last answer, each with the look at which the name came to have it.
    addresses: BTreeMap<SocketAddr, u64>,
    /// The look that took that answer.
    answered_at: Option<u64>,
    problem: Option<String>,
}

pub(crate) struct Resolver {
    known: BTreeMap<String, Known>,
    open: BTreeSet<String>,
    /// Those open names that no thread has taken yet. Each thread holds a clone.
    queue: Arc<Mutex<VecDeque<String>>>,
    resolve: fn(&str) -> std::io::Result<Vec<SocketAddr>>,
    looks: u64,
    answers: (SyncSender<Answer>, Receiver<Answer>),
}

impl Resolver {
    pub(crate) fn new() -> Self {
        let (known, open, queue) = Default::default();
        let resolve = |name: &str| name.to_socket_addrs().map(Vec::from_iter);
        Self { known, open, queue, resolve, looks: 0, answers: sync_channel(ANSWERS_MAX) }
    }

    pub(crate) fn addresses(&self, name: &str) -> impl Iterator<Item = SocketAddr> {
        self.known.get(name).into_iter().flat_map(|known| known.addresses.keys().copied())
    }

    /// Asks for `names`, and takes the answers that come by `deadline`, however old their question.
    pub(crate) fn look(
        &mut self,
        names: BTreeSet<&String>,
        deadline: Instant,
    ) -> Result<(), String> {
        self.looks += 1;
        self.known.retain(|name, _| names.contains(name));
        for name in names {
            self.known.entry(name.clone()).or_default();
            match name.parse() {
                Ok(address) => self.take((name.clone(), Ok(vec![address]))),
                Err(_) if self.open.insert(name.clone()) => {
                    self.queue.lock().push_back(name.clone())
                }
                Err(_) => {}
            }
        }
        let mut asked = Ok(());
        while !self.open.is_empty() && Instant::now() < deadline {
            asked = self.ask();
            let until = deadline.min(Instant::now() + STEP);
            while !self.open.is_empty()
                && let Ok(answer) = self.answers.1.recv_timeout(until - Instant::now())
            {
                self.take(answer);
            }
        }
        self.drop_reused();
        asked.map_err(|error| error.to_string())?;
        let trouble = self.known.iter().find_map(|(name, known)| {
            let silence = known.answered_at.is_none().then_some("no answer yet");
            Some((name, known.problem.as_deref().or(silence)?))
        });
        let advice = "check DNS, and that it is written as NAME:PORT or IP:PORT";
        trouble
            .map_or(Ok(()), |(name, why)| Err(format!("cannot resolve {name} ({why}); {advice}")))
    }

    /// A silent name holds up its thread, so the others need more.
    fn ask(&self) -> Result<(), crate::Error> {
        let wanted = self.queue.lock().len().min(THREADS_A_STEP);
        (0..wanted).try_for_each(|_| {
            let place = Arc::clone(&THREADS);
            let (own, all) = (Arc::strong_count(&self.queue), Arc::strong_count(&place) - 1);
            // Both count the one that would start.
            if own > OWN_THREADS && all > SHARED_THREADS {
                return Ok(());
            }
            let (queue, answers, resolve) =
                (Arc::clone(&self.queue), self.answers.0.clone(), self.resolve);
            crate::spawn("oncue-dns", move || {
                let _place = place;
                let _ = std::iter::from_fn(|| queue.lock().pop_front()).try_for_each(|name| {
                    let found = resolve(&name).map_err(|error| error.to_string());
                    answers.send((name, found))
                });
            })
        })
    }

    fn take(&mut self, (name, found): Answer) {
        self.open.remove(&name);
        let Some(known) = self.known.get_mut(&name) else { return };
        known.problem = found.as_ref().err().cloned();
        if let Ok(addresses) = found {
            let since = |address| (address, *known.addresses.get(&address).unwrap_or(&self.looks));
            known.addresses = addresses.into_iter().map(since).collect();
            known.answered_at = Some(self.looks);
        }
    }

    /// A name with no answer keeps its addresses, but not one that another has been given since.
    fn drop_reused(&mut self) {
        let mut latest = BTreeMap::new();
        for (&address, &since) in self.known.values().flat_map(|known| &known.addresses) {
            latest.entry(address).and_modify(|it| *it = since.max(*it)).or_insert(since);
        }
        for known in self.known.values_mut().filter(|known| known.problem.is_some()) {
            known.addresses.retain(|address, _| Some(latest[address]) <= known.answered_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failing_name_loses_only_an_address_that_another_got_after_its_last_answer() {
        // Each look says which of two names answer, both with one address.
        let is_kept = |looks: &[[bool; 2]]| {
            let mut resolver = Resolver::new();
            for answers in looks {
                resolver.looks += 1;
                for (name, answers) in ["a", "b"].map(String::from).into_iter().zip(answers) {
                    resolver.known.entry(name.clone()).or_default();
                    let found = answers.then(|| vec![([10, 0, 0, 1], 1).into()]);
                    resolver.take((name, found.ok_or_else(String::new)));
                }
                resolver.drop_reused();
            }
            resolver.addresses("a").count() == 1
        };
        assert!(is_kept(&[[true, false], [true, true], [false, false], [false, true]]));
        assert!(!is_kept(&[[true, false], [false, true]]));
    }

    #[test]
    fn silent_services_share_one_bound_on_their_further_lookups() {
        static DNS: Mutex<()> = Mutex::new(());
        let _outage = DNS.lock();
        let resolve = |_: &str| {
            drop(DNS.lock());
            Ok(Vec::new())
        };
        let threads = [(); 4].map(|()| {
            let resolver = Resolver { resolve, ..Resolver::new() };
            resolver.queue.lock().extend((0..300).map(|it| format!("h{it}")));
            (0..20).for_each(|_| resolver.ask().unwrap());
            Arc::strong_count(&resolver.queue) - 1
        });
        assert!(threads.iter().all(|&it| it >= 16), "one was starved: {threads:?}");
        assert!(threads.iter().sum::<usize>() <= 128, "{threads:?}");
    }

    #[test]
    fn silent_names_hold_up_no_other() {
        // No name is answered until all have been asked for.
        static ALL: std::sync::Barrier = std::sync::Barrier::new(48);
        let resolve = |_: &str| {
            ALL.wait();
            Ok(Vec::new())
        };
        let names = Vec::from_iter((0..48).map(|it| format!("h{it}")));
        let deadline = Instant::now() + Duration::from_secs(30);
        Resolver { resolve, ..Resolver::new() }.look(names.iter().collect(), deadline).unwrap();
    }
}
