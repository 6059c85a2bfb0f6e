//! What the clients do.

use std::io::BufReader;
use std::net::{SocketAddr, TcpStream};
use std::ops::Range;
use std::time::{Duration, Instant};

use oncue::Outcome;
use oncue_cache::{Cache, Change, Value, Write};
use oncue_faults::Stop;
use oncue_faults::doors::{Call, Door, Said};
use oncue_testing::wait_until;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::journal::{Journal, LISTS, REGISTERS, Sort, register_value};

const NATIVE_TIMEOUT: Duration = Duration::from_millis(500);
const REST_MIN: Duration = Duration::from_millis(5);

/// Where a client gets a door, and another if that closes.
pub(super) enum Way {
    Native(Box<Cache>, oncue::Client),
    Gateway(SocketAddr),
}

impl Way {
    pub(super) fn open(&self) -> Door {
        match self {
            Self::Native(cache, client) => {
                let cache = cache.clone().with_timeouts(NATIVE_TIMEOUT, NATIVE_TIMEOUT);
                Door::Session(cache.session(client.clone()))
            }
            Self::Gateway(address) => TcpStream::connect(address)
                .map_or(Door::Closed, |stream| Door::Gateway(BufReader::new(stream))),
        }
    }
}

pub(super) fn create_lists(way: &Way) {
    let mut door = way.open();
    for key in LISTS {
        let empty = Change::Add(Value { bytes: Vec::new(), flags: 0, ttl: None });
        let calls = [Call::Write(Write::new(key.to_string(), empty))];
        wait_until("a list is created", || {
            matches!(door.exchange(&calls)[0].said, Said::Written(Outcome::Response(Ok(_))))
        });
    }
}

/// Records every key's latest value. If `way` leads to a restored copy, that owes what a read which
/// lasted as long as the backup would.
pub(super) fn read_back(way: &Way, journal: &Journal, backup_ns: Option<Range<u64>>) {
    let mut door = way.open();
    for key in LISTS.chain(REGISTERS) {
        let calls = [Call::LinearizableRead(key.to_string())];
        wait_until("a key is read back", || {
            let mut ended = door.exchange(&calls).remove(0);
            let is_answered =
                matches!(&ended.said, Said::Read(it) if matches!(it[..], [Outcome::Response(_)]));
            if let Some(span) = &backup_ns {
                (ended.start_ns, ended.end_ns) = (span.start, span.end);
            }
            journal.add(journal.new_id(), Sort::Native, &calls[0], ended);
            is_answered
        });
    }
}

pub(super) fn work(way: &Way, journal: &Journal, mut random: SmallRng, stop: &Stop) {
    let (mut door, mut client) = (Door::Closed, 0);
    while !stop.is_due() {
        if matches!(door, Door::Closed) || random.random_bool(0.005) {
            (door, client) = (way.open(), journal.new_id());
        }
        let sort = match door {
            Door::Session(_) => Sort::Native,
            _ if random.random() => Sort::Answered,
            _ => Sort::Quiet,
        };
        let count = if matches!(door, Door::Closed) { 0 } else { random.random_range(1..8) };
        let calls = Vec::from_iter((0..count).map(|_| draw(sort, journal, &mut random)));
        let started = Instant::now();
        let endings = match sort {
            Sort::Quiet => door.write_quietly(&calls),
            Sort::Native | Sort::Answered => door.exchange(&calls),
        };
        if let (Way::Gateway(_), Some(last)) = (way, endings.last()) {
            journal.note_last(last, matches!(door, Door::Closed));
        }
        calls.iter().zip(endings).for_each(|(call, ended)| journal.add(client, sort, call, ended));
        // A slow machine gets a lighter load.
        std::thread::sleep(started.elapsed().clamp(REST_MIN, 10 * REST_MIN));
    }
}

fn draw(sort: Sort, journal: &Journal, random: &mut SmallRng) -> Call {
    let (kind, id) = (journal.kind, journal.new_id());
    // Half of the writes meet on a few keys.
    let end = if random.random() { REGISTERS.start + 3 } else { REGISTERS.end };
    let register = random.random_range(REGISTERS.start..end).to_string();
    let any = || LISTS.chain(REGISTERS).map(|key| key.to_string());
    Call::Write(match (random.random_range(0..100), sort) {
        (0..10, Sort::Native) => return Call::LinearizableRead(any().choose(random).unwrap()),
        (0..20, Sort::Native | Sort::Answered) => return Call::Read(vec![register]),
        (0..45, Sort::Native | Sort::Answered) => {
            return Call::Read(any().choose_multiple(random, 4));
        }
        (45..48, Sort::Answered | Sort::Quiet) if kind.is_flushed => {
            Write::new("*", Change::FlushAll(Duration::ZERO))
        }
        (48..52, _) => Write::delete(register),
        (52..75, _) if !kind.is_flushed => {
            let list = random.random_range(LISTS).to_string();
            Write::new(list, Change::Append(id.to_le_bytes().into()))
        }
        _ => {
            let bytes = random.random_range(4..if kind.is_full { 50_000 } else { 3_000 });
            Write::set(register, register_value(id, bytes))
        }
    })
}
