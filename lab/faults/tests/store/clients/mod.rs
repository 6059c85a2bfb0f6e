//! What the clients do. Each method is one round of one kind of load.

mod numbers;
mod pipeline;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use oncue::Outcome;
use oncue_cache::VALUE_BYTES_MAX;
use oncue_faults::now_ns;
use oncue_history::{Event, Promise};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

pub(crate) use self::pipeline::Step;
use self::pipeline::out_of_turn;
use crate::journal::{
    BUSY_SHARDS, Journal, LISTS, Occasion, REGISTERS, draw, draw_many, name, one_a_shard,
};
use oncue_faults::doors::{Call, Door, Ended, Said};

/// What all of a test's clients share.
#[derive(Default)]
pub(crate) struct Commons {
    pub(crate) journal: Mutex<Journal>,
    /// For clients, writes and values alike.
    last_id: AtomicU32,
    number_tickets: AtomicU64,
    last_saved_list: AtomicU64,
    /// The last connection that worked on lists, at the patient gateway and at the other.
    last_connections: [AtomicU32; 2],
    /// The last position that a client put up, its owner, and when it was taken.
    token: Mutex<Option<(String, u32, u64)>>,
}

impl Commons {
    fn new_id(&self) -> u32 {
        self.last_id.fetch_add(1, SeqCst) + 1
    }
}

pub(crate) struct Client {
    id: u32,
    door: Door,
    has_default_timeouts: bool,
    commons: Arc<Commons>,
    /// A number key, and a value and version that it had.
    last_number: Option<(u64, u64, u64)>,
    quiet_lists_written: usize,
}

impl Client {
    pub(crate) fn new(door: Door, has_default_timeouts: bool, commons: &Arc<Commons>) -> Self {
        Self {
            id: commons.new_id(),
            door,
            has_default_timeouts,
            commons: commons.clone(),
            last_number: None,
            quiet_lists_written: 0,
        }
    }

    /// A pipeline of appends and reads, mostly on one list, so that any reordering shows.
    pub(crate) fn work_on_lists(&mut self, random: &mut SmallRng) {
        let (list, is_session) = (draw(LISTS, random), self.door.session().is_some());
        let steps = (0..random.random_range(1..8)).map(|_| match random.random_range(0..12) {
            0..6 => Step::Append(list),
            6 => Step::Append(draw(LISTS, random)),
            7 => Step::Overwrite {
                key: draw(REGISTERS, random),
                bytes: random.random_range(4..3000),
            },
            8 if is_session => Step::LinearizableRead(draw(LISTS, random)),
            9 => Step::Read(draw_many(LISTS, 4, random)),
            _ => Step::Read(vec![list]),
        });
        if self.run(&steps.collect::<Vec<_>>()) {
            self.commons.last_saved_list.store(list, SeqCst);
        }
        let taken_ns = now_ns();
        if let Some(session) = self.door.session() {
            *self.commons.token.lock() = Some((session.position().to_string(), self.id, taken_ns));
        } else {
            // Connections to one gateway see each other's writes, as if they passed tokens.
            let last = &self.commons.last_connections[usize::from(self.has_default_timeouts)];
            self.note_token(last.swap(self.id, SeqCst), taken_ns);
        }
    }

    /// Appends to the lists of the shards that are not busy, a few at a time, and reads them all.
    /// So none of them has to wait for chance to show that it works.
    pub(crate) fn watch_quiet_shards(&mut self, _: &mut SmallRng) {
        const APPENDS: usize = 9;
        let lists = one_a_shard(LISTS).skip(BUSY_SHARDS);
        let due = lists.clone().cycle().skip(self.quiet_lists_written).take(APPENDS);
        self.quiet_lists_written = (self.quiet_lists_written + APPENDS) % lists.clone().count();
        self.run(&Vec::from_iter(due.map(Step::Append).chain([Step::Read(lists.collect())])));
    }

    /// Large values, which make the servers take snapshots and drop their logs.
    pub(crate) fn write_ballast(&mut self, random: &mut SmallRng) {
        let bytes = if random.random_bool(0.05) {
            VALUE_BYTES_MAX
        } else {
            random.random_range(4..400_000)
        };
        // Every shard must come to that.
        let key = random.random_range(one_a_shard(REGISTERS));
        self.run(&[Step::Overwrite { key, bytes }, Step::Read(vec![key])]);
    }

    /// Reads what another client has just written or read, with that client's position.
    pub(crate) fn follow_token(&mut self, random: &mut SmallRng) {
        let Some((token, from, start_ns)) = self.commons.token.lock().clone() else { return };
        self.door.session().unwrap().observe(&token.parse().unwrap()).unwrap();
        self.note_token(from, start_ns);
        self.run(&[Step::Read(draw_many(LISTS, 4, random))]);
    }

    fn note_token(&self, from: u32, start_ns: u64) {
        let occasion = Occasion { client: self.id, key: 0, start_ns, end_ns: now_ns() };
        let mut journal = self.commons.journal.lock();
        journal.add(occasion, Event::Token { from });
        journal.tally.tokens += 1;
    }

    /// A client that never writes keeps asking a deposed leader, which must not answer by itself.
    pub(crate) fn read_latest(&mut self, _: &mut SmallRng) {
        self.run(&[Step::LinearizableRead(self.commons.last_saved_list.load(SeqCst))]);
    }

    /// Appends among writes that copy a large value, so that the leader has the request split.
    pub(crate) fn work_on_heavy_keys(&mut self, random: &mut SmallRng) {
        let (list, key) = (draw(LISTS, random), draw(REGISTERS, random));
        self.run(&[Step::Overwrite { key, bytes: 500_000 }]);
        let pairs = (0..40).flat_map(|_| [Step::Touch(key), Step::Append(list)]);
        self.run(&pairs.collect::<Vec<_>>());
    }

    /// More writes at once than a session will hold, and then a wide read.
    pub(crate) fn flood(&mut self, random: &mut SmallRng) {
        let (list, key) = (draw(LISTS, random), draw(REGISTERS, random));
        let write = |turn| {
            if turn % 50 == 0 { Step::Append(list) } else { Step::Overwrite { key, bytes: 100 } }
        };
        let read = Step::Read(LISTS.chain(REGISTERS).collect());
        self.run(&(0..1500).map(write).chain([read]).collect::<Vec<_>>());
    }

    /// As a client that has seen nothing, reads from a server that started at `started_ns`. If that
    /// answers at all it has caught up, so it owes what a linearizable read begun then would.
    pub(crate) fn probe_restarted(mut self, key: u64, started_ns: u64) {
        let ended = self.door.exchange(&[Call::Read(vec![name(key)])]).remove(0);
        let Said::Read(outcomes) = ended.said else { unreachable!() };
        let occasion =
            Occasion { client: self.id, key, start_ns: started_ns, end_ns: ended.end_ns };
        self.commons.journal.lock().add_read(occasion, &outcomes[0], true);
    }

    /// Sends the steps as one pipeline, and records them. Returns whether all were answered.
    pub(crate) fn run(&mut self, steps: &[Step]) -> bool {
        let ids: Vec<_> = steps.iter().map(|_| self.commons.new_id()).collect();
        let calls: Vec<_> = steps.iter().zip(&ids).map(|(step, &id)| step.call(id)).collect();
        let endings = self.exchange(&calls);
        let (mut journal, mut all_answered) = (self.commons.journal.lock(), true);
        for (index, (step, Ended { start_ns, end_ns, said })) in
            steps.iter().zip(&endings).enumerate()
        {
            let at = |key| Occasion { client: self.id, key, start_ns: *start_ns, end_ns: *end_ns };
            match said {
                Said::Written(_) if matches!(step, Step::Touch(_)) => {}
                Said::Written(outcome) => {
                    journal.add_write(at(step.keys()[0]), ids[index], outcome);
                    let is_saved = matches!(outcome, Outcome::Response(_));
                    journal.tally.saved_by_gateways +=
                        u64::from(is_saved && self.door.session().is_none());
                    all_answered &= is_saved;
                }
                Said::Read(outcomes) => {
                    for (&key, outcome) in step.keys().iter().zip(outcomes) {
                        journal.add_read(
                            at(key),
                            outcome,
                            matches!(step, Step::LinearizableRead(_)),
                        );
                        all_answered &= matches!(outcome, Outcome::Response(_));
                    }
                }
            }
        }
        if let Some(list) = out_of_turn(steps, &ids, &endings) {
            let evidence =
                format_args!("client {} read list {list} out of turn, in {ids:?}", self.id);
            journal.findings.report(Promise::ReadYourWrites, evidence);
        }
        all_answered
    }

    fn exchange(&mut self, calls: &[Call]) -> Vec<Ended> {
        let endings = self.door.exchange(calls);
        assert!(!matches!(self.door, Door::Closed), "the gateway hung up");
        // The rest of a longer pipeline may wait in the socket, where a gateway has not read it.
        let is_timed = self.door.session().is_some() || calls.len() <= 32;
        if is_timed && self.has_default_timeouts {
            let longest_ns = &mut self.commons.journal.lock().longest_outcome_ns;
            *longest_ns = endings
                .iter()
                .map(|ended| ended.end_ns - ended.start_ns)
                .fold(*longest_ns, u64::max);
        }
        endings
    }
}
