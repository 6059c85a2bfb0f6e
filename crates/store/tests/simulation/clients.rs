//! Clients that check the promises as they go.
//!
//! Every write appends its own number to a key, so a value shows exactly which writes ran, and in
//! what order.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::{Answer, Change, Ending, Holds, Reply, Seen, Step, Time, View, Write, Writer};
use rand::prelude::*;

use crate::copies::Copies;
use crate::network::{CLIENTS, Network, Packet};
use crate::server::Server;

pub(crate) const KEYS: usize = 6;
const CLIENT_COUNT: usize = 4;
const WRITE_TIMEOUT: Duration = Duration::from_millis(40);

pub(crate) struct Sent {
    client: usize,
    key: usize,
    pub(crate) ending: Option<(Ending, Time)>,
    deadline: Time,
}

struct Client {
    writer: Writer<usize>,
    attempt: Option<(u64, Time)>,
    paused: bool,
    knowledge: Knowledge,
}

/// What a read must show at least.
#[derive(Clone, Default)]
struct Knowledge {
    seen: Seen,
    lengths: [usize; KEYS],
    /// For each key, the version and number of the latest saved write.
    saved: [Option<(u64, usize)>; KEYS],
}

pub(crate) struct Clients {
    clients: Vec<Client>,
    pub(crate) writing: bool,
    /// Off only while there are two logs, whose answers contradict each other.
    pub(crate) reading: bool,
    /// By number.
    pub(crate) sent: Vec<Sent>,
    pub(crate) reads: u64,
    pub(crate) linearizable_reads: u64,
    /// The longest value seen for each key. Every other must be a prefix of it.
    longest: [Vec<u8>; KEYS],
    /// What all clients know between them, and what they knew when each barrier began.
    everyone: Knowledge,
    barriers: BTreeMap<u64, Knowledge>,
    passed_barrier: Option<Knowledge>,
    last_ticket: u64,
}

fn numbers(value: &[u8]) -> impl DoubleEndedIterator<Item = usize> {
    value.chunks(4).map(|bytes| u32::from_le_bytes(bytes.try_into().unwrap()) as usize)
}

impl Clients {
    pub(crate) fn new(replicas: usize, random: &mut StdRng) -> Self {
        let client = |_| {
            let writer = Writer::new(random.random(), replicas);
            Client { writer, attempt: None, paused: false, knowledge: Knowledge::default() }
        };
        Self {
            clients: (0..CLIENT_COUNT).map(client).collect(),
            writing: true,
            reading: true,
            sent: Vec::new(),
            reads: 0,
            linearizable_reads: 0,
            longest: Default::default(),
            everyone: Knowledge::default(),
            barriers: BTreeMap::new(),
            passed_barrier: None,
            last_ticket: 0,
        }
    }

    /// The versions that their saved writes were given.
    pub(crate) fn versions(&self) -> impl Iterator<Item = u64> {
        self.sent.iter().filter_map(|sent| match sent.ending {
            Some((Ending::Saved(Reply::Stored { cas }), _)) => Some(cas),
            _ => None,
        })
    }

    pub(crate) fn deliver(&mut self, ticket: u64, answer: Answer) {
        if let (Some(knowledge), Answer::Done(_, progress)) =
            (self.barriers.remove(&ticket), &answer)
        {
            self.passed_barrier = Some(Knowledge { seen: progress.seen(), ..knowledge });
        }
        for client in &mut self.clients {
            if client.attempt.take_if(|(awaited, _)| *awaited == ticket).is_some() {
                client.writer.handle_answer(answer.clone());
            }
        }
    }

    pub(crate) fn step(
        &mut self,
        now: Time,
        (servers, copies): (&[Server], &mut Copies),
        network: &mut Network,
        random: &mut StdRng,
    ) {
        for client in 0..CLIENT_COUNT {
            while self.writing && random.random_bool(0.08) {
                let (key, number, deadline) =
                    (random.random_range(0..KEYS), self.sent.len(), now + WRITE_TIMEOUT);
                let change = Change::Append((number as u32).to_le_bytes().into());
                self.clients[client].writer.push(Write::new([key as u8], change), deadline, number);
                self.sent.push(Sent { client, key, ending: None, deadline });
            }
            self.drive_writer(client, now, network, random);
            if let Some(view) = servers.choose(random).unwrap().readable_view(now)
                && self.reading
            {
                self.read(client, &view, random.random_range(0..KEYS));
            }
            if let Some(view) = copies.draw(now).filter(|_| self.reading) {
                self.read(client, &view, copies.random.random_range(0..KEYS));
            }
        }
        if random.random_bool(0.05) {
            self.last_ticket += 1;
            self.barriers.insert(self.last_ticket, self.everyone.clone());
            let to = servers[random.random_range(0..servers.len())].rank;
            network.send(CLIENTS, to, Packet::Barrier { ticket: self.last_ticket }, now, random);
        }
        if random.random_bool(0.01) {
            // One client hands its position to another.
            let knowledge = self.clients[0].knowledge.clone();
            let receiver = &mut self.clients[1].knowledge;
            receiver.seen = receiver.seen.max(knowledge.seen);
            for key in 0..KEYS {
                receiver.lengths[key] = receiver.lengths[key].max(knowledge.lengths[key]);
                receiver.saved[key] = receiver.saved[key].max(knowledge.saved[key]);
            }
        }
    }

    fn drive_writer(
        &mut self,
        index: usize,
        now: Time,
        network: &mut Network,
        random: &mut StdRng,
    ) {
        let client = &mut self.clients[index];
        if client.attempt.take_if(|(_, deadline)| *deadline <= now).is_some() {
            client.writer.handle_answer(Answer::Unknown);
        }
        if std::mem::take(&mut client.paused) {
            client.writer.resume();
        }
        match client.writer.poll(now) {
            Step::Send(attempt) => {
                self.last_ticket += 1;
                client.attempt = Some((self.last_ticket, attempt.deadline));
                let (request, time) =
                    (attempt.request.clone(), attempt.deadline - attempt.spare - now);
                let packet = Packet::Write { ticket: self.last_ticket, request, time };
                network.send(CLIENTS, attempt.replica, packet, now, random);
            }
            Step::Pause => client.paused = true,
            Step::Wait => {}
        }
        client.knowledge.seen = client.knowledge.seen.max(client.writer.progress().seen());
        for (number, ending) in client.writer.take_ended() {
            let sent = &mut self.sent[number];
            assert!(sent.ending.replace((ending, now)).is_none(), "write {number} ended twice");
            assert!(now <= sent.deadline, "write {number} ended late");
            if let Ending::Saved(reply) = ending {
                let Reply::Stored { cas } = reply else { panic!("write {number} got {reply:?}") };
                for knowledge in [&mut client.knowledge, &mut self.everyone] {
                    knowledge.saved[sent.key] = knowledge.saved[sent.key].max(Some((cas, number)));
                }
            }
        }
    }

    fn read(&mut self, client: usize, view: &View, key: usize) {
        let value = view.get(&[key as u8]).expect("no key is ever deleted").value;
        let longest = &mut self.longest[key];
        let shared = value.len().min(longest.len());
        assert!(value[..shared] == longest[..shared], "replicas disagree on key {key}");
        longest.extend(&value[shared..]);
        let check = |knowledge: &Knowledge, what| {
            assert!(value.len() >= knowledge.lengths[key], "a {what} went backwards");
            let missed = knowledge.saved[key]
                .filter(|(_, saved)| !numbers(value).rev().any(|number| number == *saved));
            assert_eq!(missed, None, "a {what} missed a saved write");
            assert_eq!(view.holds(knowledge.seen), Holds::Yes, "a sound {what} would be refused");
        };
        if let Some(knowledge) =
            self.passed_barrier.take_if(|knowledge| knowledge.seen.position <= view.position())
        {
            check(&knowledge, "linearizable read");
            self.linearizable_reads += 1;
        }
        let knowledge = &mut self.clients[client].knowledge;
        assert_ne!(view.holds(knowledge.seen), Holds::Never, "a sound client would be refused");
        if knowledge.seen.position <= view.position() {
            check(knowledge, "read");
            (knowledge.seen, knowledge.lengths[key]) = (view.seen(), value.len());
            self.everyone.lengths[key] = self.everyone.lengths[key].max(value.len());
            self.reads += 1;
        }
    }

    /// Holds every write's ending against a view that has all of them.
    pub(crate) fn check_endings(&self, view: &View) {
        let mut ran = vec![false; self.sent.len()];
        for key in 0..KEYS {
            let value = view.get(&[key as u8]).unwrap().value;
            assert!(value.starts_with(&self.longest[key]), "something that was read is lost");
            let (mut last_of_client, mut last_cas) = ([None; CLIENT_COUNT], 0);
            for number in numbers(value) {
                assert!(!std::mem::replace(&mut ran[number], true), "write {number} ran twice");
                let sent = &self.sent[number];
                assert!(
                    last_of_client[sent.client].replace(number) < Some(number),
                    "write {number} ran out of order"
                );
                if let Some((Ending::Saved(Reply::Stored { cas }), _)) = sent.ending {
                    assert!(
                        std::mem::replace(&mut last_cas, cas) < cas,
                        "write {number} did not get its own result"
                    );
                }
            }
        }
        for (number, sent) in self.sent.iter().enumerate() {
            match sent.ending.unwrap_or_else(|| panic!("write {number} never ended")).0 {
                Ending::Saved(_) => assert!(ran[number], "saved write {number} is lost"),
                Ending::Busy => assert!(!ran[number], "write {number} was busy, and ran"),
                Ending::Timeout => {}
                Ending::Superseded | Ending::Overtaken => {
                    unreachable!("no patient write is erased here")
                }
            }
        }
    }
}
