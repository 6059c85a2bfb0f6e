//! A core's turn at the lanes: read, run the protocol, send.

use std::io;
use std::time::Duration;

use oncue_proto::{
    Arrival, BriefRead, Buffer, Direction, Note, RequestHandle, Time, packet_header_bytes,
};
use oncue_sched::{AfterRead, RECEIVES_A_READ, SENDS_A_VISIT, Visit, lanes_in};

use super::{Core, Shared};
use crate::lane::{Ended, Half, JobEnd, JobNews, Station};
use crate::{Outcome, advice, os};

const WARN_EVERY: Duration = Duration::from_secs(10);

/// Buffers and timers that a core keeps between its turns at the lanes.
#[derive(Default)]
pub(super) struct Network {
    pub(super) reads: Vec<BriefRead>,
    /// For the next step of the lane whose reads those were.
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
        use std::sync::atomic::Ordering::Relaxed;
        let shared = self.shared;
        let (vacant, count) = (shared.vacant.load(Relaxed), shared.lanes.len());
        for lane in lanes_in(vacant) {
            // The three cores after it share it, and a busy one leaves it to the others for longer.
            let distance = (self.home + count - lane) % count;
            let after = Duration::from_micros(if had_work { 40 } else { 12 * (distance as u64).saturating_sub(1) });
            if distance <= 3 && shared.lanes[lane].take_over(os::now(), after) {
                self.meter.lap(if had_work { super::Spent::Network } else { super::Spent::Polling });
                had_work |= self.attend(lane);
            }
        }
        if oncue_sync::knob!("HELP") > 0 {
            let (behind, own) = (shared.behind.load(Relaxed), 1 << self.home);
            let is_behind = had_work && shared.dialer.callers[self.home].due_at() <= now;
            if is_behind != (behind & own != 0) {
                shared.behind.fetch_xor(own, Relaxed);
            }
            if !had_work {
                let order = lanes_in(behind & !(2 * own - 1)).chain(lanes_in(behind & (own - 1)));
                for lane in order {
                    let claim = &shared.lanes[lane].is_claimed;
                    if shared.dialer.callers[lane].due_at() <= now && !claim.load(Relaxed) && !claim.swap(true, Relaxed) {
                        had_work |= self.drive_caller(lane, 2);
                        claim.store(false, Relaxed);
                        break;
                    }
                }
            }
        }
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
                had_work |= self.drive(read_at, lane, match oncue_sync::knob!("HELP") { 0 => Visit::caller_sends(count), n => Visit::caller_sends(count).min(n as usize) });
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
    pub(super) fn hand_on(&mut self, lane: usize) {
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
        let t0 = oncue_sync::probe::draw().then(os::now);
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
        if let Some(t0) = t0 { oncue_sync::probe::note("#in", os::now() - now); oncue_sync::probe::note("#rcv", now - t0); for _ in &batch.received { oncue_sync::probe::note("#msg", Duration::ZERO) } }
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

    fn drive_caller(&mut self, lane: usize, sends_max: usize) -> bool {
        let shared = self.shared;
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
        let had_work = self.drive_station(turn, station, (&mut Vec::new(), &mut endings), end);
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
            let t0 = oncue_sync::probe::draw().then(os::now);
            let Some(is_sending) = station.step_with(now, inputs, outputs, &mut self.transmit)
            else {
                break;
            };
            had_work = had_work.max(Some(is_sending || !outputs.is_empty()));
            let t1 = t0.map(|t0| { oncue_sync::probe::note("#step", os::now() - t0); os::now() });
            if !outputs.is_empty() {
                take(self, outputs);
                if let Some(t1) = t1 { oncue_sync::probe::note("#out", os::now() - t1) }
            }
            if is_sending {
                self.send(now, lane);
            }
            if station.due_at() > now {
                break;
            }
            now = os::now();
        }
        had_work
    }

    /// A send that fails is a loss, which the protocol recovers from.
    fn send(&mut self, now: Time, lane: usize) {
        self.figures.sends.add(1);
        let t0 = oncue_sync::probe::draw().then(os::now);
        self.cipher.seal(&mut self.transmit);
 let t1 = t0.map(|_| os::now());
        self.restore.exit_if_restored();
        if let Err(error) = self.port.send(now, lane, &self.transmit) {
            self.note_send_error(now, &error);
        }
        if let Some((t0, t1)) = t0.zip(t1) { oncue_sync::probe::note(if self.transmit.bytes().len() > 1500 { "#big" } else { "#snd" }, os::now() - t1); oncue_sync::probe::note("#seal", t1 - t0); }
        if self.transmit.is_mtu_lowered && is_due(&mut self.network.warn_of_mtu_at, now) {
            let to = self.transmit.remote;
            let mtu = self.transmit.datagram_bytes + packet_header_bytes(to);
            tracing::warn!(
                %to, mtu,
                "a path drops large packets, so it now gets smaller ones; check its links' MTUs"
            );
        }
    }

    fn note_send_error(&mut self, now: Time, error: &io::Error) {
        if os::is_too_large(error) {
            // The protocol finds the size that fits, and its probes for a larger one end here.
            return self.figures.sends_over_mtu.add(1);
        }
        self.figures.send_errors.add(1);
        if is_due(&mut self.network.warn_at, now) {
            let to = self.transmit.remote;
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
