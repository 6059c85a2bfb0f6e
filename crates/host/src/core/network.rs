//! A core's turn at the lanes: read, run the protocol, send.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use oncue_proto::{
    Arrival, Buffer, Direction, Note, Ready, RequestHandle, Time, Transmit, packet_header_bytes,
};
use oncue_sched::{AfterRead, RECEIVES_A_READ, SENDS_A_VISIT, Visit, lanes_in};

use super::{Core, Shared};
use crate::lane::{Ended, Half, JobEnd, JobNews, Station};
use crate::{Outcome, advice, is_nowhere, os};

const WARN_EVERY: Duration = Duration::from_secs(10);

/// Buffers and timers that a core keeps between its turns at the lanes.
#[derive(Default)]
pub(super) struct Network {
    pub(super) reads: Vec<Ready>,
    /// What has become of the requests of this turn, until their lane is told.
    pub(super) ends: Vec<JobEnd>,
    jobs: Vec<JobNews>,
    abandoned: Vec<RequestHandle>,
    notes: Vec<Note>,
    endings: Vec<Ended>,
    outcomes: Vec<(u64, Outcome<Buffer>)>,
    warn_at: Time,
    warn_of_mtu_at: Time,
}

impl Shared {
    /// Has another lane tell the sender of a datagram if `lane` cannot take it. Returns that one's
    /// bit, if so.
    #[cold]
    fn report_if_stuck(&self, lane: usize, home: usize, arrival: Arrival, datagram: &[u8]) -> u64 {
        let other = if home == lane { (home + 1) % self.lanes.len() } else { home };
        let station = &self.lanes[other].server;
        if self.lanes[lane].server.is_stuck()
            && let Some(mut server) = station.lock_briefly()
        {
            server.report_stalled(arrival, datagram);
            station.due_by(Time::ZERO);
            return 1 << other;
        }
        0
    }
}

impl Core<'_> {
    /// Visits this core's lane and any that need a stand-in. Returns whether there was work.
    pub(super) fn attend_lanes(&mut self) -> bool {
        let now = self.meter.now();
        let mut had_work = self.attend(self.home);
        for lane in lanes_in(std::mem::take(&mut self.urgent_lanes)) {
            had_work |= self.attend(lane);
        }
        had_work |= self.cover_for_others(had_work);
        if !oncue_sync::trial::on(4) { had_work |= self.share_sends(now, had_work); }
        self.stand_in(now, had_work) || had_work
    }

    /// Visits lanes that have been left, until one has work. Returns whether one had.
    fn stand_in(&mut self, now: Time, had_work: bool) -> bool {
        let mut shared: &Shared = self.shared;
        let scan = self.planner.begin_scan(now, had_work, &shared.scheduler, &shared);
        let Some(mut scan) = scan else { return false };
        while let Some(lane) = self.planner.next_left_lane(&mut scan, &mut shared) {
            if self.attend(lane) {
                self.figures.takeovers.add(1);
        oncue_sync::trial::add(8, 1);
                self.planner.note_stood_in(lane);
                return true;
            }
        }
        false
    }

    pub(super) fn attend(&mut self, lane: usize) -> bool {
        let (shared, began_at) = (self.shared, self.meter.now());
        shared.lanes[lane].note_attended(began_at);
        let (mut visit, mut had_work) = (Visit::new(began_at, lane, self.home), false);
        loop {
            let (read_at, count, addressed_lanes) = self.read(lane);
            had_work |= count > 0;
            for lane in lanes_in(addressed_lanes | 1 << lane) {
                had_work |= self.drive(read_at, lane, Visit::caller_sends(count));
            }
            match visit.after_read(count, || shared.lane_due_at(lane), os::now) {
                AfterRead::Stay => {}
                AfterRead::Leave => return had_work,
                AfterRead::HandOn => {
                    self.hand_on(lane);
                    return true;
                }
            }
        }
    }

    /// Offers the lane to the next core that scans, unless the others may all be asleep.
    fn hand_on(&mut self, lane: usize) {
        if self.should_poll() {
            self.shared.lanes[lane].note_left();
        } else {
            self.urgent_lanes |= 1 << lane;
        }
    }

    /// Says that this core is only busy, and will be back at its lane soon. A lane's work costs
    /// twice as much on another core, so a busy host that passed lanes round would stay behind.
    pub(super) fn keep_home(&self, now: Time) {
        self.shared.lanes[self.home].note_attended(now);
    }

    /// Reads one batch into the machines. Returns the time, its size and the lanes that it was for,
    /// which are this one unless the kernel could not steer.
    fn read(&mut self, index: usize) -> (Time, usize, u64) {
        let (shared, lane) = (self.shared, &self.shared.lanes[index]);
        let is_home = index == self.home;
        let Some(batch) = self.port.receive(self.meter.now(), index, is_home) else {
            return (self.meter.now(), 0, 0);
        };
        self.restore.exit_if_restored();
        let (now, mut addressed_lanes) = (batch.read_at, 0);
        let has_more = batch.received.len() >= RECEIVES_A_READ;
        for received in &batch.received {
            let arrival = Arrival { has_more, ..received.arrival };
            if let Some(drops @ 1..) = received.drops.map(|total| lane.note_drops(total)) {
                self.figures.socket_drops.add(drops.into());
                shared.dialer.link.note_drops(now);
            }
            for (index, sealed) in batch.datagrams(received).enumerate() {
                let opened = self.cipher.open(arrival, sealed, self.figures);
                let Some((address, datagram)) = opened else { continue };
                let lane = address.lane % shared.lanes.len();
                addressed_lanes |= 1 << lane;
                if address.direction == Direction::ToCaller {
                    shared.dialer.callers[lane].deliver(now, arrival, datagram);
                } else if !shared.lanes[lane].server.deliver(now, arrival, datagram) && index == 0 {
                    addressed_lanes |= shared.report_if_stuck(lane, self.home, arrival, datagram);
                }
            }
        }
        (now, batch.received.len(), addressed_lanes)
    }

    /// Grants go before brief reads, so that the bytes travel while those run.
    fn drive(&mut self, now: Time, lane: usize, caller_sends: usize) -> bool {
        let shared = self.shared;
        let served = shared.lanes[lane].server.due_at() <= now && self.drive_server(lane);
        let ran = self.serve_brief_reads(lane);
        let called =
            shared.dialer.callers[lane].due_at() <= now && self.drive_caller(lane, caller_sends);
        ran || served || called
    }

    pub(super) fn drive_server(&mut self, lane: usize) -> bool {
        self.drive_server_at(os::now(), lane)
    }

    /// The same, just after the clock has read `now`.
    pub(super) fn drive_server_at(&mut self, now: Time, lane: usize) -> bool {
        let shared = self.shared;
        self.planner.note_flushed(lane);
        let mut ends = std::mem::take(&mut self.network.ends);
        let mut jobs = std::mem::take(&mut self.network.jobs);
        let queue = |core: &mut Self, jobs: &mut Vec<_>| {
            for news in jobs.drain(..) {
                match news {
                    JobNews::Admitted(job) => core.queue_job(lane, job),
                    JobNews::Abandoned(handle) => core.network.abandoned.push(handle),
                    JobNews::Note(note) if !core.cipher.may_replicate(note.sender) => {}
                    JobNews::Note(note) => core.network.notes.push(note),
                }
            }
        };
        let (station, turn) = (&shared.lanes[lane].server, (now, lane, SENDS_A_VISIT));
        let had_work =
            self.drive_station(turn, station, (&mut ends, &mut jobs), queue) == Some(true);
        for end in ends.drain(..) {
            shared.post_end(lane, end);
            self.urgent_lanes |= 1 << lane;
        }
        (self.network.ends, self.network.jobs) = (ends, jobs);
        if !self.network.abandoned.is_empty() {
            self.network.abandoned.iter().for_each(|&it| shared.cancellations.cancel(lane, it));
            shared.scheduler.drop_abandoned(lane, &mut self.network.abandoned, &mut &**shared);
            self.network
                .abandoned
                .drain(..)
                .for_each(|it| shared.post_end(lane, JobEnd::Dropped(it)));
        }
        if !self.network.notes.is_empty() {
            shared.dialer.notes.deliver(&mut self.network.notes);
        }
        had_work
    }

    pub(super) fn drive_caller(&mut self, lane: usize, sends_max: usize) -> bool {
        let shared = self.shared;
        self.note_calling();
        let mut endings = std::mem::take(&mut self.network.endings);
        let end = |core: &mut Self, ended: &mut Vec<Ended>| {
            shared.presences[core.index].calls.add(ended.len() as u64);
            // Before the outcome, since a program may exit on that.
            if let Some(server) = ended.iter().find_map(|it| it.unheard.clone()) {
                shared.dialer.duties[lane].leave(ended);
                advice::on_unheard_server(
                    core.meter.now(),
                    server.address(),
                    &shared.config.secret,
                );
            }
            shared.dialer.duties[lane].deliver(ended, &mut core.network.outcomes);
        };
        let (station, turn) = (&shared.dialer.callers[lane], (os::now(), lane, sends_max));
        let mut prepared = Vec::new();
        let had_work = self.drive_station(turn, station, (&mut prepared, &mut endings), end);
        for command in prepared {
            station.insist(self.index, command);
            self.urgent_lanes |= 1 << lane;
        }
        self.network.endings = endings;
        shared.dialer.note_stuck(lane, had_work.is_none() && station.is_stuck());
        had_work == Some(true)
    }

    /// Steps a machine while it is due. Its outputs go first, so that others can start on them.
    /// Says whether there was work, unless the lock was busy from the start.
    fn drive_station<M: Half>(
        &mut self,
        (mut now, lane, sends_max): (Time, usize, usize),
        station: &Station<M>,
        (inputs, outputs): (&mut Vec<M::Input>, &mut Vec<M::Output>),
        mut take: impl FnMut(&mut Self, &mut Vec<M::Output>),
    ) -> Option<bool> {
        let mut had_work = None;
        for _ in 0..sends_max {
            self.keep_home(now);
            let Some(is_sending) = station.step_with(now, inputs, outputs, &mut self.transmit)
            else {
                break;
            };
            had_work = had_work.max(Some(is_sending || outputs.len() + inputs.len() > 0));
            if !outputs.is_empty() {
                take(self, outputs);
            }
            if is_sending {
                self.send(now, lane);
            }
            inputs.iter_mut().for_each(M::prepare);
            if inputs.is_empty() && station.due_at() > now {
                break;
            }
            now = os::now();
        }
        had_work
    }

    /// A send that fails is a loss, which the protocol recovers from.
    fn send(&mut self, now: Time, lane: usize) {
        self.figures.sends.add(1);
        oncue_sync::trial::add(7, 1);
        let Transmit { remote: to, datagram_bytes, is_mtu_lowered, .. } = self.transmit;
        let sent = self.cipher.keys().send(&mut self.transmit, |sealed| {
            self.restore.exit_if_restored();
            if is_nowhere(to) { Ok(()) } else { self.port.send(now, lane, sealed) }
        });
        if let Err(error) = sent {
            self.note_send_error(now, to, &error);
        }
        if is_mtu_lowered && is_due(&mut self.network.warn_of_mtu_at, now) {
            let mtu = datagram_bytes + packet_header_bytes(to);
            tracing::warn!(
                %to, mtu,
                "a path drops large packets, so it now gets smaller ones; check its links' MTUs"
            );
        }
    }

    fn note_send_error(&mut self, now: Time, to: SocketAddr, error: &io::Error) {
        if os::is_too_large(error) {
            // The protocol finds the size that fits, and its probes for a larger one end here.
            return self.figures.sends_over_mtu.add(1);
        }
        self.figures.send_errors.add(1);
        if is_due(&mut self.network.warn_at, now) {
            let advice = match os::is_queue_full(error) {
                true => "the link is overloaded, or slower than link_gbit says",
                false => "check the route, the firewall and the listen address",
            };
            tracing::warn!(%to, %error, "cannot send; {advice}");
        }
    }
}

/// Whether a warning may be given now. If so, it puts the next one off.
fn is_due(warn_at: &mut Time, now: Time) -> bool {
    let is_due = now >= *warn_at;
    if is_due {
        *warn_at = now + WARN_EVERY;
    }
    is_due
}
