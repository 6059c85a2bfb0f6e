//! The addresses of a list's names. DNS is asked on other threads, since it may take minutes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Instant;

/// For each look. A name is not asked for again while its lookup is open.
const THREADS_MAX: usize = 16;
/// A thread waits for the next look if there are more.
const ANSWERS_MAX: usize = 4096;

type Answer = (String, Result<Vec<SocketAddr>, String>);

#[derive(Default)]
struct Known {
    /// Those of its last answer, each with the look at which the name came to have it.
    addresses: BTreeMap<SocketAddr, u64>,
    was_answered: bool,
    problem: Option<String>,
}

pub(crate) struct Resolver {
    known: BTreeMap<String, Known>,
    open: BTreeSet<String>,
    looks: u64,
    answers: (SyncSender<Answer>, Receiver<Answer>),
}

impl Resolver {
    pub(crate) fn new() -> Self {
        let (known, open) = Default::default();
        Self { known, open, looks: 0, answers: sync_channel(ANSWERS_MAX) }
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
        let mut questions = Vec::new();
        for name in names {
            self.known.entry(name.clone()).or_default();
            match name.parse() {
                Ok(address) => self.take((name.clone(), Ok(vec![address]))),
                Err(_) if self.open.insert(name.clone()) => questions.push(name.clone()),
                Err(_) => {}
            }
        }
        questions.chunks(questions.len().div_ceil(THREADS_MAX).max(1)).for_each(|it| self.ask(it));
        while !self.open.is_empty()
            && let Ok(answer) = self.answers.1.recv_timeout(deadline - Instant::now())
        {
            self.take(answer);
        }
        self.drop_reused();
        let trouble = self.known.iter().find_map(|(name, known)| {
            let silence = (!known.was_answered).then_some("no answer yet");
            Some((name, known.problem.as_deref().or(silence)?))
        });
        let advice = "check DNS, and that it is written as NAME:PORT or IP:PORT";
        trouble
            .map_or(Ok(()), |(name, why)| Err(format!("cannot resolve {name} ({why}); {advice}")))
    }

    fn ask(&mut self, names: &[String]) {
        let (own, answers) = (names.to_vec(), self.answers.0.clone());
        let started = crate::spawn("oncue-dns", move || {
            let _ = own.into_iter().try_for_each(|name| {
                let found = name.to_socket_addrs().map(Vec::from_iter);
                answers.send((name, found.map_err(|error| error.to_string())))
            });
        });
        if let Err(error) = started {
            names.iter().for_each(|name| self.take((name.clone(), Err(error.to_string()))));
        }
    }

    fn take(&mut self, (name, found): Answer) {
        self.open.remove(&name);
        let Some(known) = self.known.get_mut(&name) else { return };
        known.problem = found.as_ref().err().cloned();
        if let Ok(addresses) = found {
            let since = |address| (address, *known.addresses.get(&address).unwrap_or(&self.looks));
            known.addresses = addresses.into_iter().map(since).collect();
            known.was_answered = true;
        }
    }

    /// A name with no answer keeps its addresses, but not one that another has been given since.
    fn drop_reused(&mut self) {
        let mut latest = BTreeMap::new();
        for (&address, &since) in self.known.values().flat_map(|known| &known.addresses) {
            latest.entry(address).and_modify(|it| *it = since.max(*it)).or_insert(since);
        }
        for known in self.known.values_mut().filter(|known| known.problem.is_some()) {
            known.addresses.retain(|address, since| *since == latest[address]);
        }
    }
}
