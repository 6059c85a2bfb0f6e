//! The shared writers that a gateway has, on a link of their own to the shard.

use std::time::Duration;

use oncue_store::*;

use crate::network::{CLIENTS, Packet};
use crate::world::World;

const WRITERS: usize = 4;

/// A write, and what has become of it.
pub(crate) struct Sent {
    pub(crate) write: Write,
    pub(crate) retry: Retry,
    pub(crate) is_dated: bool,
    /// It is of a connection, and its gateway's map had format 14.
    pub(crate) has_base: bool,
    pub(crate) at: Time,
    /// When its writer had it, which is later if it lay unread.
    pub(crate) taken_at: Time,
    /// How far its gateway took log time to be ahead of the world's, when it began and when it
    /// ended. That is known only if its attempts say how long it has waited.
    pub(crate) leads_ms: [Option<i128>; 2],
    /// The world's [`era`] at those two moments.
    pub(crate) eras: [u64; 2],
    /// With when it ended, and a position that has it if it was saved.
    pub(crate) end: Option<(Ending, Time, Seen)>,
    /// For a flush, those of the attempts that left with such a flush before it ended.
    pub(crate) tickets: Vec<u64>,
}

pub(crate) struct Gateway {
    writers: WriterSet<usize>,
    /// The last of them that has had a write.
    last_writer: usize,
    timeout: Duration,
    /// Until then its attempts are lost.
    pub(crate) mute_until: Time,
    /// Until then their answers are.
    pub(crate) deaf_until: Time,
    /// With the rank that each was for.
    pub(crate) lost: Vec<(usize, Packet)>,
    pub(crate) sent: Vec<Sent>,
    /// These two are by writer.
    attempts: [Option<(u64, Time)>; WRITERS],
    is_paused: [bool; WRITERS],
    last_ticket: u64,
    /// If set, its attempts say what it has seen, and replicas that lack that turn them away.
    pub(crate) seen: Option<Seen>,
    /// Its attempts cross the network, and not its own link.
    pub(crate) is_remote: bool,
    /// From then on its map has a format in which attempts say how long their writes have waited.
    dates_from: Time,
    /// Set if it names its connections. From then on its map has format 14.
    bases_from: Option<Time>,
    /// As of its last step.
    era: u64,
    /// The positions of its reads and saved writes, each with when it came.
    heard: Vec<(Time, u64)>,
}

impl Gateway {
    pub(crate) fn new(number: u64, timeout: Duration) -> Self {
        Self::to_shard_of(3, number, timeout)
    }

    pub(crate) fn to_shard_of(replicas: usize, number: u64, timeout: Duration) -> Self {
        // Real names are random, and so differ in their low bits too.
        let name = (number + 1) << 40 | number << 8;
        let (mute_until, deaf_until, lost, sent, attempts, is_paused) = Default::default();
        let writers = WriterSet::new(Writer::new(name.into(), replicas).shared(true));
        Self {
            writers,
            timeout,
            mute_until,
            deaf_until,
            lost,
            sent,
            attempts,
            is_paused,
            last_ticket: name,
            last_writer: 0,
            seen: None,
            is_remote: false,
            dates_from: Time::MAX,
            bases_from: None,
            era: 0,
            heard: Vec::new(),
        }
    }

    pub(crate) fn dating_from(self, dates_from: Time) -> Self {
        Self { dates_from, ..self }
    }

    pub(crate) fn proxying(self, bases_from: Time) -> Self {
        Self { bases_from: Some(bases_from), ..self }
    }

    /// If it `is_dated`, its times count from now.
    pub(crate) fn push(&mut self, write: Write, retry: Retry, is_dated: bool, now: Time) {
        self.push_timed((write, is_dated.then_some(Timing::of_dates(now))), 1, retry, now);
    }

    /// Takes a write that nobody awaits, and that has lain in its socket for so long.
    pub(crate) fn push_unread(&mut self, write: Write, unread: Duration, now: Time) {
        self.push_from(2 + self.sent.len() as u32, write, unread, now);
    }

    /// The same, from a given connection. All other writes come from the first.
    pub(crate) fn push_from(&mut self, connection: u32, write: Write, unread: Duration, now: Time) {
        let timing = Timing { doubt: unread, unread, ..Timing::of_durations(now) };
        self.push_timed((write, Some(timing)), connection, Retry::Patiently, now);
    }

    pub(crate) fn push_timed(
        &mut self,
        timed: (Write, Option<Timing>),
        connection: u32,
        retry: Retry,
        now: Time,
    ) {
        let deadline = now + if retry == Retry::Patiently { RETRY_TIME } else { self.timeout };
        let (write, is_dated) = (timed.0.clone(), timed.1.is_some_and(|it| it.is_date));
        let at = now - timed.1.map_or(Duration::ZERO, |it| it.unread);
        let date = Some(now).filter(|_| self.dates_from <= now);
        let leads_ms = [date.and(lead_ms(self.writers.writer(0), at)), None];
        let connection = self.bases_from.map_or(0, |_| connection);
        let has_base = date.is_some() && self.bases_from.is_some_and(|it| it <= now);
        let source = date.map(|at| Source { at, connection, has_base });
        let number = self.writers.push_dated(timed, (source, deadline), retry, self.sent.len());
        self.last_writer = self.last_writer.max(number);
        let ((end, tickets), eras) = (Default::default(), [self.era; 2]);
        self.sent.push(Sent {
            write,
            retry,
            is_dated,
            has_base,
            at,
            taken_at: now,
            leads_ms,
            eras,
            end,
            tickets,
        });
    }

    /// A position that it had heard of by then, or zero.
    pub(crate) fn heard_by(&self, time: Time) -> u64 {
        self.heard.iter().take_while(|it| it.0 <= time).map(|it| it.1).max().unwrap_or(0)
    }

    pub(crate) fn step(&mut self, world: &mut World, answers: &[(u64, Answer)]) {
        self.era = era(world);
        let heard = if world.now < self.deaf_until { &[] } else { answers };
        let is_cut_off = world.now < self.mute_until.max(self.deaf_until);
        if self.bases_from.is_some() && world.now.subsec_millis() == 0 && !is_cut_off {
            // A gateway reads from each shard once a second.
            let view = world.servers.iter().find_map(|server| server.readable_view(world.now));
            view.iter().for_each(|view| self.writers.writer(0).hear_of(view.position()));
            self.heard.extend(view.map(|view| (world.now, view.position())));
        }
        (0..=self.last_writer).for_each(|number| self.drive(number, world, heard));
    }

    fn drive(&mut self, number: usize, world: &mut World, answers: &[(u64, Answer)]) {
        let (now, writer) = (world.now, self.writers.writer(number));
        if let Some((ticket, deadline)) = self.attempts[number] {
            let answer = answers.iter().find(|it| it.0 == ticket).map(|it| it.1.clone());
            if let Some(answer) = answer.or((deadline <= now).then_some(Answer::Unknown)) {
                self.attempts[number] = None;
                writer.handle_answer(answer);
            }
        }
        if std::mem::take(&mut self.is_paused[number]) {
            writer.resume();
        }
        let mut flushes = Vec::new();
        match writer.poll(now) {
            Step::Send(Attempt { replica, request, delays, deadline, spare, .. }) => {
                self.last_ticket += 1;
                flushes.extend(request.writes.iter().filter(|it| it.key == b"*").cloned());
                self.attempts[number] = Some((self.last_ticket, deadline));
                let (attempt, time) = ((request.clone(), delays), deadline - spare - now);
                let header = self.seen.map(|seen| (world.known(), seen));
                let packet = Packet::Attempt { ticket: self.last_ticket, attempt, header, time };
                let holder = world.roster.members[replica].server as usize;
                match now < self.mute_until {
                    true => self.lost.push((replica, packet)),
                    false if self.is_remote => {
                        world.network.send(CLIENTS, replica, packet, now, &mut world.random)
                    }
                    false => world.servers[holder].deliver(packet, now),
                }
            }
            Step::Pause => self.is_paused[number] = true,
            Step::Wait => {}
        }
        let (seen, lead_ms) = (writer.progress().seen(), lead_ms(writer, now));
        self.seen = self.seen.map(|it| it.max(seen));
        for (tag, ending) in self.writers.take_ended(number, now).0 {
            assert!(self.sent[tag].end.replace((ending, now, seen)).is_none(), "it ended twice");
            self.heard.extend(matches!(ending, Ending::Saved(_)).then_some((now, seen.position)));
            self.sent[tag].leads_ms[1] = lead_ms;
            self.sent[tag].eras[1] = self.era;
        }
        for flush in flushes {
            let open = self.sent.iter_mut().filter(|it| it.end.is_none() && it.write == flush);
            open.for_each(|it| it.tickets.push(self.last_ticket));
        }
    }
}

/// Changes at each reboot and forced epoch, after which log time may be set anew by wall clocks.
fn era(world: &World) -> u64 {
    world.servers.iter().map(|server| server.boot + u64::from(server.epoch.number)).sum()
}

fn lead_ms(writer: &Writer<Option<usize>>, now: Time) -> Option<i128> {
    Some(i128::from(writer.hints().stamp?.reckon_ms(now)?) - now.as_millis() as i128)
}

pub(crate) fn run_ms(world: &mut World, gateways: &mut [Gateway], milliseconds: u64) {
    for _ in 0..milliseconds {
        world.answers = Some(Vec::new());
        world.run_ms(1);
        let answers = world.answers.take().unwrap();
        gateways.iter_mut().for_each(|gateway| gateway.step(world, &answers));
    }
}
