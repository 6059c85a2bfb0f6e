//! A session that floods one key with reads, while it sets that to ever higher numbers.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::copy::may_answer;
use oncue_store::hot::{Basis, Fetched, Heat, HotKeys, KEEP, Shared};
use oncue_store::wire::{FOUND, Get, GetRequest, GetResponse, HOT};
use oncue_store::{Answer, Ending, Retry, Time, Write};
use rand::prelude::*;
use zerocopy::{FromBytes, FromZeros};

use crate::gateway::Gateway;
use crate::world::World;

const KEY: &[u8] = b"hot";
const TIMEOUT: Duration = Duration::from_millis(20);

struct Read {
    began_at: Time,
    /// The highest number that its session had saved or read by then.
    owed: usize,
}

/// What a replica had, and when.
#[derive(Clone, Copy)]
struct Sight {
    number: Option<usize>,
    at: Time,
}

enum Caller {
    Read(Read),
    Fetch(u64),
}

struct Call {
    caller: Caller,
    ends_at: Time,
    response: Option<(GetResponse, Sight)>,
}

pub(super) struct HotSession {
    /// Its writes are numbered from 1.
    writer: Gateway,
    /// So many of the first have ended.
    ended: usize,
    owed: usize,
    may_miss: bool,
    keys: HotKeys<Sight, Read>,
    /// By server.
    heats: BTreeMap<usize, Heat>,
    calls: Vec<Call>,
    pub(super) shared_reads: u64,
}

impl HotSession {
    pub(super) fn new(writer: Gateway, may_miss: bool) -> Self {
        let (keys, heats, calls) = Default::default();
        Self { writer, ended: 0, owed: 0, may_miss, keys, heats, calls, shared_reads: 0 }
    }

    pub(super) fn step(&mut self, world: &mut World, answers: &[(u64, Answer)]) {
        let now = world.now;
        self.write(world, answers);
        for call in Vec::from_iter(self.calls.extract_if(.., |it| it.ends_at <= now)) {
            self.end_call(world, call);
        }
        self.keys.expire(now);
        // The key has time to cool between two floods.
        let reads =
            if now.as_millis() % 2_000 < 700 { 24 } else { world.random.random_range(0..2) };
        (0..reads).for_each(|_| self.read(world, Read { began_at: now, owed: self.owed }));
    }

    fn write(&mut self, world: &mut World, answers: &[(u64, Answer)]) {
        if world.random.random_bool(0.03) {
            let write = Write::set(KEY, (self.writer.sent.len() + 1).to_le_bytes());
            let retries = [Retry::Briefly, Retry::OnceInDoubt, Retry::Patiently];
            self.writer.push(write, *retries.choose(&mut world.random).unwrap(), false, world.now);
        }
        self.writer.step(world, answers);
        for (index, sent) in self.writer.sent.iter().enumerate().skip(self.ended) {
            self.ended += usize::from(index == self.ended && sent.end.is_some());
            if let Some((Ending::Saved(_), ..)) = sent.end {
                self.owed = self.owed.max(index + 1);
            }
        }
    }

    fn basis(&self, world: &World) -> Basis {
        Basis { known: world.known(), seen: self.writer.seen.unwrap(), is_checked: true }
    }

    fn read(&mut self, world: &mut World, read: Read) {
        if !self.keys.has(KEY) {
            return self.call(world, Caller::Read(read), 0);
        }
        match self.keys.share((world.now, read.began_at + TIMEOUT), (KEY, self.basis(world)), read)
        {
            Shared::Kept(sight, read) => {
                self.shared_reads += 1;
                self.check(&read, sight);
            }
            Shared::Joined => {}
            Shared::Fetch { id, stands_for } => self.call(world, Caller::Fetch(id), stands_for),
        }
    }

    fn call(&mut self, world: &mut World, caller: Caller, stands_for: u8) {
        let Basis { known, seen, .. } = self.basis(world);
        let request =
            GetRequest { known, seen: seen.into(), stands_for, ..GetRequest::new_zeroed() };
        let (get, now) = (Get { request, others: &[], key: KEY }, world.now);
        let index = world.random.random_range(0..world.servers.len());
        let copy = world.copies.divert(now).filter(|view| may_answer(view, &get, &[], now));
        let view = copy.or(world.servers[index].readable_view(now).filter(|it| get.may_read(it)));
        let response = view.map(|view| {
            let (heat, item) = (self.heats.entry(index).or_default(), view.get(KEY));
            let bytes = heat.respond((&get, now), (&view, item), || [0; 2], |it| it.concat());
            let (header, value) = GetResponse::read_from_prefix(&bytes).unwrap();
            let number = || usize::from_le_bytes(value.try_into().unwrap());
            (header, Sight { number: (header.verdict == FOUND).then(number), at: now })
        });
        let took_ms = *[1, 1, 1, 3, 15].choose(&mut world.random).unwrap();
        self.calls.push(Call { caller, ends_at: now + Duration::from_millis(took_ms), response });
    }

    fn end_call(&mut self, world: &mut World, Call { caller, response, .. }: Call) {
        self.writer.seen = self.writer.seen.max(response.map(|it| it.0.seen.get()));
        match (caller, response) {
            (Caller::Read(_), None) => {}
            (Caller::Read(read), Some((header, _))) if header.verdict == HOT => {
                self.keys.note_hot(world.now, KEY);
                self.read(world, read);
            }
            (Caller::Read(read), Some((_, sight))) => self.check(&read, sight),
            (Caller::Fetch(id), _) => {
                let fetched = response.map(|(GetResponse { seen, keep_ms, .. }, answer)| Fetched {
                    answer,
                    seen: seen.get(),
                    keep_ms,
                });
                let (settled, now) = (self.keys.settle(world.now, id, fetched), world.now);
                if let Some((_, sight)) = response {
                    settled.ended.iter().for_each(|read| self.check(read, sight));
                }
                let again = settled.again.into_iter().filter(|it| now < it.began_at + TIMEOUT);
                again.for_each(|read| self.read(world, read));
            }
        }
    }

    fn check(&mut self, read: &Read, Sight { number, at }: Sight) {
        assert!(read.began_at < at + KEEP, "a hot key's answer was kept too long");
        let Some(number) = number else {
            return assert!(self.may_miss || read.owed == 0, "a hot key is lost");
        };
        assert!(number >= read.owed, "a hot key went back from {} to {number}", read.owed);
        let end = self.writer.sent[number - 1].end;
        let is_unrun = matches!(end, Some((Ending::Busy | Ending::Superseded, ..)));
        assert!(!is_unrun, "a hot key's write has run, and ended as {end:?}");
        self.owed = self.owed.max(number);
    }
}
