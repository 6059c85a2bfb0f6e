//! What each client does.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use oncue_cache::{Change, Position, Session, Write};
use parking_lot::Mutex;
use pollster::block_on;
use rand::random_range;

use super::journal::{Journal, Occasion};
use super::lists::{List, Lists};

const ROUND: Duration = Duration::from_millis(5);

/// A position that a client has put up for others, and the list that it had just written.
#[derive(Clone)]
struct Token {
    from: u32,
    taken_ns: u64,
    position: Position,
    key: u64,
}

/// What all the clients share.
pub(super) struct Commons<'a> {
    pub(super) journal: Mutex<Journal>,
    lists: &'a Lists,
    next_write: AtomicU32,
    token: Mutex<Option<Token>>,
}

impl<'a> Commons<'a> {
    pub(super) fn new(lists: &'a Lists) -> Self {
        let (journal, token) = (Journal::new(lists.is_volatile()).into(), Mutex::default());
        Self { journal, lists, next_write: AtomicU32::new(1), token }
    }
}

pub(super) struct Client<'a> {
    id: u32,
    session: Session,
    commons: &'a Commons<'a>,
}

impl<'a> Client<'a> {
    pub(super) fn new(id: u32, session: Session, commons: &'a Commons) -> Result<Self> {
        session.observe(&commons.lists.session.position())?;
        Ok(Self { id, session, commons })
    }

    pub(super) fn run_until(&self, end: Instant) {
        while Instant::now() < end {
            let (started, key) = (Instant::now(), self.any_key());
            self.append(key, random_range(1..=2));
            self.read(key, false);
            self.read(self.any_key(), false);
            let (taken_ns, position) = (oncue::now().as_nanos(), self.session.position());
            let own = Token { from: self.id, taken_ns, position, key };
            if let Some(token) = { self.commons.token.lock().replace(own) } {
                self.follow(&token);
            }
            std::thread::sleep(ROUND.saturating_sub(started.elapsed()));
        }
    }

    fn any_key(&self) -> u64 {
        random_range(0..self.commons.lists.all.len() as u64)
    }

    fn list(&self, key: u64) -> (u64, &List) {
        (key, &self.commons.lists.all[key as usize])
    }

    /// They are all sent before any has ended, so that a reordering would show.
    fn append(&self, key: u64, count: usize) {
        let start = |_| {
            let id = self.commons.next_write.fetch_add(1, Relaxed);
            let name = &*self.list(key).1.name;
            let write = match self.commons.lists.is_volatile() {
                false => Write::new(name, Change::Append(id.to_le_bytes().into())),
                true if rand::random_bool(0.25) => Write::delete(name),
                true => Write::set(name, id.to_le_bytes()),
            };
            (id, oncue::now().as_nanos(), self.session.write(write))
        };
        for (id, start_ns, outcome) in (0..count).map(start).collect::<Vec<_>>() {
            let outcome = block_on(outcome);
            let occasion = Occasion::ending_now(self.id, self.list(key), start_ns);
            self.commons.journal.lock().add_write(occasion, id, outcome);
        }
    }

    fn read(&self, key: u64, is_linearizable: bool) {
        let (name, start_ns) = (self.list(key).1.name.as_bytes(), oncue::now().as_nanos());
        let outcome = match is_linearizable {
            true => block_on(self.session.get_linearizable(name)),
            false => block_on(self.session.get(name)),
        };
        let occasion = Occasion::ending_now(self.id, self.list(key), start_ns);
        self.commons.journal.lock().add_read(occasion, outcome, is_linearizable);
    }

    /// Reads what another client has just written, in one of the two ways that must see it.
    fn follow(&self, token: &Token) {
        let is_linearizable = rand::random_bool(0.5);
        if !is_linearizable {
            self.session.observe(&token.position).expect("it is of the same cache");
            let occasion = Occasion::ending_now(self.id, self.list(token.key), token.taken_ns);
            self.commons.journal.lock().add_token(occasion, token.from);
        }
        self.read(token.key, is_linearizable);
    }
}
