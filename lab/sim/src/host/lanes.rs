//! A core's steps at the lanes: read, run the protocol, send.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use oncue_proto::{
    Arrival, Buffer, Call, Caller, Direction, Downlink, Ending, Machine, Replicas, Server,
    Settings, Time, Transmit, address_of,
};
use oncue_sched::tuning::BUSY_TAKE_OVER_AFTER;
use oncue_sched::{AfterRead, RECEIVES_A_READ, SENDS_A_VISIT, Scheduler, Visit};
use rand::Rng;

use super::turns::{Spent, Step};
use super::{Host, Process, Surroundings, Token};
use crate::NEVER;
use crate::hardware::{Packet, address_of_host, host_of_address};

/// What the kernel allows a socket that asks for 4 MiB, and what it adds to each packet's size.
const SOCKET_BYTES_MAX: usize = 8 << 20;
const SOCKET_OVERHEAD_BYTES: usize = 768;

pub(super) struct Lane {
    /// With those that are still in the switch port, and will come in this order.
    socket: VecDeque<Packet>,
    socket_bytes: usize,
    has_dropped: bool,
    pub(super) server_due_ns: u64,
    caller_due_ns: u64,
    mail: Vec<(Call, Token)>,
    notes: VecDeque<(Arc<Replicas>, Buffer)>,
    pub(super) server: Server,
    pub(super) caller: Caller<(Token, Time)>,
    /// With debug assertions: how many calls of each deadline have not had their endings taken.
    awaited: BTreeMap<Time, usize>,
}

impl Lane {
    pub(super) fn new(
        settings: Settings,
        lane: usize,
        scheduler: &Arc<Scheduler>,
        link: &Arc<Downlink>,
        random: &mut impl Rng,
    ) -> Self {
        Self {
            socket: VecDeque::new(),
            socket_bytes: 0,
            has_dropped: false,
            server_due_ns: NEVER,
            caller_due_ns: NEVER,
            mail: Vec::new(),
            notes: VecDeque::new(),
            server: Server::new(settings, lane, scheduler.clone(), link.clone(), random.random())
                .with_brief_reads(),
            caller: Caller::new(settings, lane as u8, random.random()),
            awaited: BTreeMap::new(),
        }
    }

    fn start_mailed_calls(&mut self, now: Time) {
        for (call, token) in self.mail.drain(..) {
            let deadline = call.deadline;
            if cfg!(debug_assertions) {
                *self.awaited.entry(deadline).or_default() += 1;
            }
            self.caller.start(now, call, (token, deadline));
        }
    }

    /// One that cannot be sent is lost.
    fn pack_note(&mut self, now: Time, transmit: &mut Transmit) -> bool {
        let mut notes = std::iter::from_fn(|| self.notes.pop_front());
        notes.any(|(server, note)| self.caller.pack_note(now, &server, &note, transmit))
    }

    fn take_ending(&mut self) -> Option<(Token, Ending)> {
        if let Some((&deadline, _)) = self.awaited.first_key_value() {
            assert!(self.caller.due_at() <= deadline, "a caller would sleep past a deadline");
        }
        let ((token, deadline), ending) = self.caller.poll_ending()?;
        match self.awaited.get_mut(&deadline) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.awaited.remove(&deadline),
        }
        Some((token, ending))
    }

    /// When a core next has something to do here, other than read.
    fn due_ns(&self) -> u64 {
        let server_ns = if self.server.has_brief_reads() { 0 } else { self.server_due_ns };
        server_ns.min(self.caller_due_ns)
    }

    fn half(&mut self, half: Direction) -> (&mut dyn Machine, &mut u64) {
        match half {
            Direction::ToServer => (&mut self.server, &mut self.server_due_ns),
            Direction::ToCaller => (&mut self.caller, &mut self.caller_due_ns),
        }
    }
}

impl Process {
    /// Must follow every change to a lane's socket or due times.
    pub(super) fn refresh(&mut self, index: usize) {
        let lane = &self.lanes[index];
        let packet_ns = lane.socket.front().map_or(NEVER, |packet| packet.at_ns);
        self.posts[index].ready_at_ns = packet_ns.min(lane.due_ns());
    }

    /// Has `core` step the lane's server next, due or not.
    pub(super) fn drive_server_next(&mut self, core: usize, lane: usize) {
        self.lanes[lane].server_due_ns = 0;
        self.cores[core].agenda.push(drive(lane, Direction::ToServer));
    }
}

fn drive(lane: usize, half: Direction) -> Step {
    Step::Drive { lane, half, sends_left: SENDS_A_VISIT }
}

impl Host {
    /// Steers a packet to its lane's socket.
    pub(super) fn enqueue(&mut self, packet: Packet) {
        let address = address_of(&packet.bytes).expect("these networks do not corrupt");
        let index = address.lane % self.process.lanes.len();
        let (lane, bytes) = (&mut self.process.lanes[index], socket_bytes(&packet));
        if lane.socket_bytes + bytes > SOCKET_BYTES_MAX {
            self.figures.socket_drops += packet.datagram_count() as u64;
            lane.has_dropped = true;
            return;
        }
        lane.socket_bytes += bytes;
        lane.socket.push_back(packet);
        self.process.refresh(index);
    }

    pub(super) fn post_calls(&mut self) {
        for (server, note) in self.notes.drain(..) {
            let index = server.lane(0) % self.process.lanes.len();
            let lane = &mut self.process.lanes[index];
            lane.notes.push_back((server, note));
            lane.caller_due_ns = lane.caller_due_ns.min(self.now_ns);
            self.process.refresh(index);
        }
        for (call, token) in self.calls.drain(..) {
            let index = call.lane() % self.process.lanes.len();
            let lane = &mut self.process.lanes[index];
            lane.mail.push((call, token));
            lane.caller_due_ns = lane.caller_due_ns.min(self.now_ns);
            self.process.refresh(index);
        }
    }

    pub(super) fn attend(&mut self, core: usize, lane: usize) {
        let post = &mut self.process.posts[lane];
        post.attended_at_ns = self.now_ns;
        if post.ready_at_ns <= self.now_ns {
            let visit = Visit::new(self.clock.read(self.now_ns), lane, core);
            self.process.cores[core].agenda.push(Step::Read(visit));
        }
    }

    pub(super) fn linger(&mut self, core: usize, mut visit: Visit, received: usize) {
        let lane = &self.process.lanes[visit.lane];
        let due_ns = lane.due_ns();
        let due_at = || if due_ns == NEVER { Time::NEVER } else { self.clock.read(due_ns) };
        match visit.after_read(received, due_at, || self.clock.read(self.now_ns)) {
            AfterRead::Stay => self.process.cores[core].agenda.push(Step::Read(visit)),
            AfterRead::Leave => {}
            AfterRead::HandOn => self.hand_on(visit.lane),
        }
    }

    /// Offers the lane to the next core that scans.
    pub(super) fn hand_on(&mut self, lane: usize) {
        let left_ns = BUSY_TAKE_OVER_AFTER.as_nanos() as u64;
        self.process.posts[lane].attended_at_ns = self.now_ns.saturating_sub(left_ns);
    }

    pub(super) fn read(&mut self, core: usize, visit: Visit, surroundings: &Surroundings) -> Spent {
        let (hardware, now_ns) = (&surroundings.world.options.hardware, self.now_ns);
        let (process, index) = (&mut self.process, visit.lane);
        let (lane, now) = (&mut process.lanes[index], self.clock.read(now_ns));
        let (mut count, mut work_ns) = (0, 0);
        let has_more = lane.socket.get(RECEIVES_A_READ - 1).is_some_and(|it| it.at_ns <= now_ns);
        while count < RECEIVES_A_READ
            && let Some(packet) = lane.socket.pop_front_if(|packet| packet.at_ns <= now_ns)
        {
            count += 1;
            lane.socket_bytes -= socket_bytes(&packet);
            work_ns += hardware.receive_ns + hardware.segment_ns * further_datagrams(&packet);
            let (remote, at) = (address_of_host(packet.from), self.clock.read(packet.at_ns));
            let address = address_of(&packet.bytes).expect("it was steered by its address");
            let (machine, _) = lane.half(address.direction);
            for datagram in packet.datagrams() {
                machine.handle_datagram(
                    now,
                    Arrival { remote, local: None, at, has_more },
                    datagram,
                );
            }
            let is_due = address.direction == Direction::ToCaller || lane.server.has_news();
            let at_ns = if is_due { now_ns } else { self.clock.reaches(lane.server.due_at()) };
            let (_, due_ns) = lane.half(address.direction);
            *due_ns = at_ns.max(now_ns).min(*due_ns);
        }
        if std::mem::take(&mut lane.has_dropped) {
            process.link.note_drops(now);
        }
        process.refresh(index);
        let state = &mut process.cores[core];
        state.had_work |= count > 0;
        let sends_left = Visit::caller_sends(count);
        let calls = Step::Drive { lane: index, half: Direction::ToCaller, sends_left };
        state.agenda.extend([Step::Linger(visit, count), calls, Step::TakeBrief(index)]);
        state.agenda.push(drive(index, Direction::ToServer));
        if count == 0 { Spent::Nothing } else { Spent::Transport(work_ns) }
    }

    /// Does what a machine has due, up to one send.
    pub(super) fn drive(
        &mut self,
        core: usize,
        (index, half): (usize, Direction),
        sends_left: usize,
        surroundings: &mut Surroundings,
    ) -> Spent {
        let (lane, now) = (&mut self.process.lanes[index], self.clock.read(self.now_ns));
        if *lane.half(half).1 > self.now_ns {
            return Spent::Nothing;
        }
        self.process.posts[core].attended_at_ns = self.now_ns;
        if half == Direction::ToCaller {
            lane.start_mailed_calls(now);
        }
        let has_note = half == Direction::ToCaller && lane.pack_note(now, surroundings.transmit);
        let has_more_notes = has_note && !lane.notes.is_empty();
        let (machine, due_ns) = lane.half(half);
        machine.handle_timers(now);
        let is_sending = has_note || machine.poll_transmit(now, surroundings.transmit);
        *due_ns = if has_more_notes { self.now_ns } else { NEVER };
        match half {
            Direction::ToServer => {
                self.take_jobs(core, index);
                while let Some(note) = self.process.lanes[index].server.poll_note() {
                    self.with_server(surroundings, |it, context| it.hear_note(note, context));
                }
            }
            Direction::ToCaller => self.take_endings(index, surroundings),
        }
        let (machine, due_ns) = self.process.lanes[index].half(half);
        *due_ns = self.clock.reaches(machine.due_at()).min(*due_ns).max(self.now_ns);
        if *due_ns == self.now_ns && sends_left > 1 {
            let again = Step::Drive { lane: index, half, sends_left: sends_left - 1 };
            self.process.cores[core].agenda.push(again);
        }
        self.process.refresh(index);
        let state = &mut self.process.cores[core];
        state.had_work |= is_sending && !state.is_serving;
        let step_ns = surroundings.world.options.hardware.step_ns;
        Spent::Transport(if is_sending { self.send(core, surroundings) } else { step_ns })
    }

    fn take_endings(&mut self, lane: usize, surroundings: &mut Surroundings) {
        while let Some((token, ending)) = self.process.lanes[lane].take_ending() {
            match token {
                Token::Builder(errand) => {
                    self.with_builder(surroundings, |it, context| it.hear(errand, ending, context));
                }
                Token::Copies(token) => {
                    self.with_server(surroundings, |it, context| {
                        it.hear_for_copies(token, ending, context)
                    });
                }
                Token::Link(link, token) => {
                    self.with_server(surroundings, |it, context| {
                        it.hear((link, token), &ending, context)
                    });
                }
            }
        }
        self.post_calls();
    }

    /// The packet is on its way once the core has done the work, which is returned.
    fn send(&mut self, core: usize, surroundings: &mut Surroundings) -> u64 {
        let Surroundings { world, wires, transmit, .. } = surroundings;
        let hardware = &world.options.hardware;
        let mut packet = Packet {
            at_ns: 0,
            from: self.index,
            to: host_of_address(transmit.remote),
            number: 0,
            datagram_bytes: transmit.datagram_bytes,
            bytes: transmit.bytes().into(),
        };
        let work_ns =
            hardware.step_ns + hardware.send_ns + hardware.segment_ns * further_datagrams(&packet);
        let sent_ns = self.cpus[core].foresee(self.now_ns, work_ns);
        packet.at_ns = sent_ns + world.flight_ns(sent_ns, [packet.from, packet.to]);
        for datagram in packet.datagrams() {
            self.figures.digest.add(sent_ns, [packet.from, packet.to], datagram);
        }
        let loss = world.loss(self.now_ns, [packet.from, packet.to]);
        self.port.send(self.now_ns, packet, loss.map(|loss| (loss, &mut self.random)), wires);
        self.figures.sends += 1;
        work_ns
    }
}

fn socket_bytes(packet: &Packet) -> usize {
    packet.bytes.len() + SOCKET_OVERHEAD_BYTES
}

fn further_datagrams(packet: &Packet) -> u64 {
    packet.datagram_count().saturating_sub(1) as u64
}
